# KN17: A change without a version can charge twice, or take a failed parent forward, and blocks neither run

Found by a test of deploys from outside. A call under way that new code had renamed was made again under another key.

**Cause.** Neither such a call nor the kind of a timed-out wait was in the history.

**Fix.** Both now are, so the run is blocked. So is one whose code has put a step before a call under way, which used to pass.
A parent's failure is still in no event, but home knows that it has canceled children. So home blocks any step that is no
compensation, and any end that is no failure (`failed.go`). That holds for every SDK.

**Test.** `TestAParentThatHasFailedAndCanceledItsChildGoesForwardNoMore`,
`TestACallUnderWayThatIsRenamedWithoutAVersionBlocksItsRun` and `TestAPlainWaitDoesNotTakeTheTimeOutOfASelect`.
