# TSX2: a keyed signal that is sent again before the release, and applies after it, charges twice

Found by an independent test of the fix of TP1, on real processes. After a restore, a frozen node held the repeat up until just after the release. Its run charged under a second key, with no pause.

**Cause.** `KeyedOf` asks whether the namespace has been released when the request applies.

**Open.** No fix has been tried. One would compare the request's first sending with the time of the release, which its row does not have. It would also go by the client's clock. The manual now says to wait for the repeats' answers.

**Test.** `TestASignalThatIsSentAgainBeforeTheReleaseAndAppliesAfterItPausesItsRun` is expected to fail.
