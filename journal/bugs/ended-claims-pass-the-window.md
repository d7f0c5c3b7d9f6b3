# Claims whose wait had ended took a backlog past the window

**Found by** the work on [nodes with many leaders](../design/crowded-nodes.md), in a test of the window that ran for longer than a claim waits.

**How it showed.** In an overload of 36 partitions, the bookings in flight jumped from 32,700 to 47,600 within a second although the windows were full. The rate then fell by half.

**The cause.** A claim whose wait is over is logged as a plain command, since another copy of it might still find work. It then took as many runs as it asked for, without a look at the window.
Each worker has up to 16 claims of 128 runs parked in a partition with a backlog, and all of a partition's claims end at the same moment, twice a minute.

**The fix.** If the window is holding back the claims for that work, the leader logs such a claim with a limit of one. The reply is stored by the request's id, so a copy with the whole limit gets the same.

**The test** is `TestClaimsWhoseWaitIsOverTakeNoBacklogPastTheWindow`. Without the fix, its 16 claims take 384 runs past a window of 32.
