# ST1: A Go worker with a backlog of calls that compute loses its leases again and again, and records none of their results

Found by a test of backlogs and overload from outside. A worker lost its leases, and recorded nothing.

**Cause.** Thousands of computing calls starved the renewals.

**Fix.** Code begins in batches, and neither code nor claims begin while goroutines wait long for a processor.

**Test.** `TestNoCodeBeginsAndNoRunIsClaimedWhileTheProcessorsAreBehind`.

**Replays.** Code that computes between steps was not paced. With 20,000 runs of 0.3 s each on two cores, none had completed after 300 s. A run's code now begins
at the same pace, and 343 completed within a minute (`TestNoReplayBeginsWhileTheProcessorsAreBehind`). Commits and consumers were tried too, and showed no such fault then.

## Code that is shorter than a time slice

An independent test gave one worker with `GOMAXPROCS=1` a backlog of runs whose commits compute, with no fault. All runs ended, none was paused, and no record was doubled.
But a call under way in such a worker would count as crashed.

| each piece computes for | leases lost |
|---|---|
| 3 to 8 ms, on an uncrowded core | 2 with 600 runs, 6 with 3,000, and 8 with 5,000 |
| about 15 ms | none in four runs |
| 4 ms, as calls on two processors | none |

**Cause.** Go does not preempt such code, so no two pieces overlap, no line forms, and nothing was measured. The backlog stands in Go's own queue, with the renewals.
A yield in admitted code did not help.

**Fix.** The delay is also measured while no line stands, every 60 ms and beside the code. Once that measurement is 375 ms late, all code joins the line, which empties Go's queue.
A lease is also [renewed each second without waiting for the last answer](../design/delay-causes-no-work.md).

**Test.** `TestCodeThatNeverOverlapsIsPaced` shows that the delay is measured, and not the lost lease.
On real processes and an idle core, with eight partitions and 4,000 commits of 6 ms, the old worker lost 11 leases and the new one none, in one run each.
That does not tell the two changes apart. With four partitions and commits of 4 ms, the old pace lost none beside the new renewals. The check is not kept, since it needs an idle core.
