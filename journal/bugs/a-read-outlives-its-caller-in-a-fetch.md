# A read that waited for the disk outlived its caller

`TestAPageIsNotFinishedForACallerThatHasGone` failed once in CI, and then passed 1,000 times on an idle machine. Its clock and its disk are virtual.

There were two causes. The store times its reads by the real clock, and a read that lost its core for 100 µs made it take its files in memory for a slow disk.
The query then waited for a fetch, and `Forget` did not look among those. So it was answered for a connection that had closed, or parked until its deadline.

With every store forced to be cold, other tests of the package failed too, so each of them could have been the one.

## Fix

`Forget` drops the reads that wait for a fetch. `TestAFetchIsNotAnsweredForACallerThatHasGone` has the sequence.
A store whose files are in memory is never cold by its timing, so those tests no longer depend on the real clock. No test was changed.
