# GO21: `Replay` sometimes passes code that cannot read a branch's last result, and that would block the run

Found by a test of the Go SDK from outside. `Replay` now and then passed code that did not match.

**Cause.** An event counted as matched before the code had decoded it.

**Fix.** It counts once its branch has come to the next step or ended. `Replay` lets every branch get as far as it can.

**Test.** `TestNoBranchTakesANewStepWhileAnotherMayYetFailToMatch`.
