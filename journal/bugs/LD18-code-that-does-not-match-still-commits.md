# LD18: Code that cannot read one branch's recorded result still commits new steps in another branch

Found by a test of deploys from outside. Code that did not match committed a step in another branch.

**Cause.** An event counted as matched before the code had decoded it.

**Fix.** It counts once its branch has come to the next step or ended. `Replay` lets every branch get as far as it can.

**Test.** `TestNoBranchTakesANewStepWhileAnotherMayYetFailToMatch`.
