# GO19: Steps that read a partition which is down fill the worker, so every other workflow waits up to half a minute

Found by a test of the Go worker from outside. Other workflows waited for half a minute.

**Cause.** Stalled commits kept their credit.

**Fix.** They lend it, so a worker may hold five times `MaxRuns`. Beyond that they are put off.

**Test.** `TestCommitsWhoseReadsStallMakeRoomForOtherRunsWithinABound`.
