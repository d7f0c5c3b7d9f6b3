# TP1: a keyed signal that was sent again during an outage charged twice

Found by an independent test of the fix of TD2, on real processes. Its run charged under a second key, with no pause.

**Cause.** A request from before the recovery was taken for the lost one's own retry. A new request that has waited for the recovery looks the same, and has another origin.

**Fix.** The run of any such request with a transaction's, a signal's or an update's key is paused as "may be new". So is that of a client's own retry.

**Test.** `TestAKeyThatIsSentAgainDuringTheOutagePausesItsRun`.
