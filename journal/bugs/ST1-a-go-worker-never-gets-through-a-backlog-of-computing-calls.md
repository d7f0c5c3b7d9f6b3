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

The likely cause was found by reading. Go does not preempt such code, so no two pieces overlap, no line forms, and nothing is measured. The backlog stands in Go's own queue, with the renewals.
`TestCodeThatNeverOverlapsIsPaced` shows that nothing is measured, and not the lost lease. Its twin with overlapping code passes.
A check on real processes, with 3,000 runs and commits of 4 ms by the wall clock, lost five leases on idle cores and none on overfull ones. It was not kept, since the checks run side by side.

A yield in admitted code did not help. A fix needs a measurement on the hot path, and so a benchmark.
