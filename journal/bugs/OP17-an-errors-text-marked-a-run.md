# OP17: an error's text marked a run as owing a refund

Found by an independent test of owed compensations, on real processes.

**Cause.** Home looked for `compensation: ` in the failure's message.

**Fix.** [Rule 3](../design/four-rules-for-runs.md). The words count only in an end without a report, and never in a terminate's reason.

**Test.** `TestADebtIsReportedAndNeverReadFromAText`, and the story `owed` in all three SDKs.
