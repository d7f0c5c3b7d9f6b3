# TV2: a warm worker whose calls failed drew all runs, and their retries

An independent test of [warm workers](../design/warm-workers.md) found it before a release.

**How it showed.** The busiest of eight Go workers lost its way to a gateway. It kept nine in ten of all attempts, and up to 2,757 of 20,000 bookings used up their five. Taking turns, 73 did.

**Cause.** Only slowness made a worker cold. One that fails at once is quick, and its retries made it warmer.

**Fix.** A worker is cold while any kind of its work keeps going wrong. [The design](../design/warm-workers.md#work-that-goes-wrong) has the rule, and what it cannot see.

**Tests.** `TestWarmthDrawsFewStepsThatGoWrong`, which is seeded, and `TestAWorkerGoesColdWhereverItsCodeWaitsOrGoesWrong`, which is an earlier test with five more sicknesses.
