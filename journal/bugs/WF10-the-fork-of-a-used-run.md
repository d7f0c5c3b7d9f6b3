# WF10: forking a run that a parent's start had used failed that parent

Found by an independent test of workflows. The order's wait failed as terminated, although the fork paid.

**Cause.** Only the fork of a run that `StartChild` had created took over its followers. Now the fork of any followed run does.

**Test.** `TestAForkStandsInForARunThatAStartHasUsed`.
