# A branch no longer stayed beside its abandoned code

Found by CI, after the fix of OD3 and before any release had it.

**How it showed.** `TestARunStaysBesideItsAbandonedCodeButMakesWayForBranchesAndChildren` failed now and then, in Go and Python. A worker that such code killed during a back-off would not have counted against the run.

**Cause.** A branch had its run stand down as soon as its code was abandoned, and a run that stands down does not stay. The test passed only if it happened to look between the failure and the yield.

**Fix.** If the branch is to stay, the run begins to stand down only after the back-off.

**Test.** That one, unchanged.
