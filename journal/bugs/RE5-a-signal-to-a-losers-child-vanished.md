# RE5: a signal to a loser's child vanished

Found by an independent record of random workflows.

**Cause.** A canceled step was passed over if its message was that of a lost race, which a loser's children get too.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). No words are compared. A fork that has copied the canceled step lists the signal likewise.

**Test.** `TestASignalToALosersChildIsListed`, `TestAForkListsTheSignalWhoseStepItsSourcesCancelHasStopped`.
