# O2: a panic in a replica's loop hung the replica in silence

Found by the review of the whole system at `83aab9c`.

**How it showed.** The process lived, and logged nothing. The status said that the replica's disk might have stalled. No death was counted, so nothing was restarted or quarantined.

**Cause.** `Hosted.run` waited for the watch on fitness in a deferred call, and that watch ends only when the replica is closed. A panic on the loop's own goroutine
waited there, and never reached the runtime.

**Fix.** The context is cancelled by a deferred call that runs before the wait. The panic then ends the process, as one in any other turn always did.

**Test.** `TestAPanicInAReplicasLoopDoesNotLeaveItHangingInSilence` in `internal/node` plants a panic in a node that runs as a child process.

**Cost.** None in speed, format or protocol. A node whose replica panics now restarts, and its other replicas with it.

**Relatives.** `Gossip.Run` and `directory.Control` had the same deferred wait, and now cancel first too. The other deferred waits in a node, in the driver and in a backup cancelled first already.
No turn is taken on the goroutine of an HTTP handler, where the server would swallow a panic.

**Review.** A second reader ran the test in `internal/node` four times on crowded cores, and it passed. No other variant was tried.
