# RE2: a fork applied an update, and its answer was lost

Found by an independent record of random workflows.

**Cause.** The fork copied the wait, and the source's end abandoned the update.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). Such a fork is refused.

**Test.** `TestAForkCopiesAnUpdateOnlyWithItsAnswer`.
