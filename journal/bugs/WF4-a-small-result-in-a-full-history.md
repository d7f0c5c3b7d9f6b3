# WF4: a child's small result became an error in a full history

Found by an independent test of workflows. A sound parent compensated, since results of 2,000 bytes failed as `too_large`.

**Cause.** They were too small to be kept apart, and `fits` denied them the margin that is kept for just such outcomes. It now grants it.

**Test.** `TestAChildsSmallResultFitsBesideLargeOnes`.
