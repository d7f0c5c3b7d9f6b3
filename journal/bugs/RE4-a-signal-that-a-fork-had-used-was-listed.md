# RE4: a signal that a fork had used was listed as unread

Found by an independent record of random workflows.

**Cause.** A fork without effects left the signal to its source too.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). The fork takes it over. The ledger of messages then found two relatives: a second fork of the same source, and a source whose next commit kept failing.

**Test.** `TestAForkTakesOverAnUnusedSignalOnce`.
