# FE6: a circle through a compensation was not found

Found by an independent test with random families of runs.

**Cause.** The search went only along followers, and a continue-as-new drops those. Compensations wait for a scope's members.

**Fix.** [Rule 1](../design/four-rules-for-runs.md). A cancel adds the member's link to the search.

**Test.** `TestACircleThroughACompensationIsFoundAfterAContinueAsNew`.
