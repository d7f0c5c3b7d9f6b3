# TR1: a warm worker hoarded runs beside idle ones

An independent test of [warm workers](../design/warm-workers.md) found it before a release.

**How it showed.** Eight Go workers each had one connection to a database, which a step held for 8 ms. At 300 runs a second one of them took most, the p99 rose from 65 ms to 17 s, and runs with a time-out failed.

**Cause.** The appetite followed the runs that were claimed, so it fed itself. Only calls were timed, and their time in the line became the new baseline.
A worker also kept the 14 more claims that warmth had given it, each of which got a turn. And a warm worker that was late went behind the cold ones, however many runs those held.

**Fix.** The appetite follows the code that finishes. Once any kind of the user's code takes twice as long as it did in a cold worker, the worker is cold for a time that doubles, and its added claims end.
A warm worker that is late takes turns. [The design](../design/warm-workers.md#code-that-waits-in-a-line) has the numbers, and what is left.

**Tests.** `TestWarmthBuildsNoLongLineBehindABottleneck`, which is seeded, `TestAnOutageTeachesAWorkerNoPatience`, `TestAWorkerGoesColdWhereverItsCodeWaitsOrGoesWrong`,
`TestAColdWorkerEndsTheClaimsThatWarmthHasAdded` and `TestAWarmWorkerThatIsLateTakesTurns`. The last replaces a test which demanded that such a worker go last.
