# TSX2: a keyed signal that is sent again before the release, and applies after it, charges twice

Found by an independent test of the fix of TP1, on real processes. After a restore, a frozen node held the repeat up until just after the release. Its run charged under a second key, with no pause.

**Cause.** `KeyedOf` asks whether the namespace has been released when the request applies.

**Fix.** A release's row has its time, and a request is a repeat if it was first sent before that. As for the loss itself, that goes by the client's
clock: one that is behind pauses more runs, and one that is under a second ahead can still pass for new.

**Test.** `TestASignalThatIsSentAgainBeforeTheReleaseAndAppliesAfterItPausesItsRun`.
