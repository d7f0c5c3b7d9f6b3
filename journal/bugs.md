# Bugs, and how they were found

## Timers, delays and TTLs ended early after an election

**Found by** `make chaos`, in 5 of its first 21 runs, on a machine that was very busy: a sleep of 282 ms took 273, and a job that
was delayed by 102 ms came after 76. No clock had to be wrong.

**Cause.** Log time is a lower bound on the true time. A new leader starts from its first reading of the clocks, which is behind by
as long as the answers took, and jumps forward at a quicker reading. A delay was counted from log time, so one that was set before the
jump lost the jump. With one clock slow and one node away after an outage, the jump is as long as the outage. That case was
known, and taken to be the only one.

**Fix.** A stamp also logs `Lag`, how far log time may be behind, and a delay counts from their sum. So it is set by an upper bound
and ends by a lower one. The upper bound is the round's ceiling, but a fast clock in a bare majority would make that an hour. So it is
held to 250 ms past the earlier clock, unless that clock is behind log time itself, and therefore surely slow. A delay is now longer by
one round trip between replicas. Counting delays on the steady clock, like leases, was not built: it needs a second deadline in every
row that has a timer, and `keelsontest` skips ahead by making log time jump.

**Tests.** `TestLagCoversWhatLogTimeHasYetToCatchUp`, and the fault "kill all, with a wrong clock".

## A replica that campaigned while it caught up crashed its node

**Found by** `make chaos` with a short log, in 2 of the first 8 runs after large values had joined its load: `panic: error scanning
unapplied entries [558, 689): requested index is unavailable due to compaction`.

**Cause.** Raft is told that entries are applied once for each batch, and a backlog is one long batch. In the middle of it the replica
flushed its state and truncated its log up to there. Before Raft campaigns, it reads all that it believes unapplied, to look for
changes of members. With the default sizes that takes a backlog of more than the 640 MB of log that are kept.

**Fix.** Truncation stops at the index that Raft knows to be applied.

**Test.** `TestCampaignWhileALongBacklogIsFlushedAndTruncated`, which panics in the same way without the fix.
