# ST1: A Go worker with a backlog of calls that compute loses its leases again and again, and records none of their results

Found by a test of backlogs and overload from outside. A worker lost its leases, and recorded nothing.

**Cause.** Thousands of computing calls starved the renewals.

**Fix.** Code begins in batches, and neither code nor claims begin while goroutines wait long for a processor.

**Test.** `TestNoCodeBeginsAndNoRunIsClaimedWhileTheProcessorsAreBehind`.

**Replays.** Code that computes between steps was not paced. With 20,000 runs of 0.3 s each on two cores, none had completed after 300 s. A run's code now begins
at the same pace, and 343 completed within a minute (`TestNoReplayBeginsWhileTheProcessorsAreBehind`). Commits and consumers were tried too, and had no such fault.
