# KN17: A change without a version can charge twice, or take a failed parent forward, and blocks neither run

Found by a test of deploys from outside. A call under way that new code had renamed was made again under another key.

**Cause.** Neither such a call nor the kind of a timed-out wait was in the history.

**Fix.** Both now are, so the run is blocked. So is one whose code has put a step before a call under way, which used to pass. The
case of a failed parent is not mended by this. TypeScript still has the old rule.

**Test.** `TestACallUnderWayThatIsRenamedWithoutAVersionBlocksItsRun` and `TestAPlainWaitDoesNotTakeTheTimeOutOfASelect`.
