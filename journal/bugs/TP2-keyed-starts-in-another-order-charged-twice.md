# TP2: two keyed starts of one run, sent again in another order, charged twice

Found by an independent test of the fix of TJ3, on real processes.

**Cause.** The run's keys came from the request that came first, and were taken for the old ones.

**Fix.** Nothing tells which request has started the lost run, so a run with an id is paused as "may be new". [The design](../design/keys-of-keyed-starts.md) has the cost.

**Test.** `TestARunThatAnotherKeyStartsAfterALossIsPaused`.
