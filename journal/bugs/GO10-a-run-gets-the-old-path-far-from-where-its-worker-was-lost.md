# GO10: After a deploy, `VersionAtLeast` is false at a point that no older worker can have reached

Found by a test of the Go worker from outside. A run took the old path many steps after its old worker was lost.

**Cause.** An unsettled run keeps the old version for a whole activation.

**Fix.** A worker that opens its calls leaves no run unsettled, and the open call has the version. Runs that other workers lose
are as before.

**Test.** `TestARunTakesTheNewPathOnceItIsPastTheCallInWhichItsOldWorkerWasLost`.
