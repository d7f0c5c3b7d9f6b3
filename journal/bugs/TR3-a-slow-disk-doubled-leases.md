# TR3: A slow disk doubled leases

Found by an independent test of the newest changes, before any release had the bug. With syncs of 500 ms every write was answered, but a job's lease of 20 s lasted 43 s. Rates count on the same clock.

**Cause.** The fix of [FZ1](FZ1-a-freeze-of-all-nodes-cuts-calls-short.md) let the steady clock gain at most 500 ms between two applied entries, so it took each slow commit for a stall.

**Fix.** A commit is a stall only once it has taken 500 ms longer than the slowest of about the last 30 s. A leader that does not run is stalled after 500 ms, as before.
[The design](../design/delay-causes-no-work.md#slow-or-stalled) has the other options.

**Tests.** `TestALeaderThatServesSlowlyStretchesLeasesByOneCommitAtMost` fails without the fix. `TestSlowCommitsMakeNoFreezeCountNorALaterHang` bounds it.
