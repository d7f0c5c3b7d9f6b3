# New work waited behind a wave of large runs

Found by an independent run of a workload with large sleepers. After a restart of everything their timers drained slowly, and new bookings waited for over 10 s.

**Cause.** The loop read each large input by itself, which is [KO25](KO25-fetched-rows-were-lost.md). And the ration of deadlines paced only timers, not the runs that those had woken while no worker was there.
It did not feel claims' replies that waited for the disk, and took the stall after the restart for usual.

**Fix.** From format 14 on, the ration also bounds the bytes that claims take of a wave. It feels those replies, and forgets a stall. A wave holds back no pushes or starts.
[The design](../design/waves-of-large-runs.md) has the figures.

**Tests.** `TestAnEntrysClaimsTakeNoMoreOfAWaveThanItsRation`, `TestClaimsThatWaitBehindAWavesReadsCutItsRation`, `TestWhatWasUsualJustAfterARestartIsSoonForgotten` and
`TestNewRunsAreNotHeldBackForAWaveThatTheyWouldPass`.
