# TP2: two keyed starts of one run, sent again in another order, charged twice

Found by an independent test of the fix of TJ3, on real processes.

**Cause.** The run's keys came from the request that came first, and were taken for the old ones.

**Fix.** A run that a keyed signal starts is paused as "may be new". **It is open for starts and pushes:** to pause those stranded ordinary bookings.
[The design](../design/keys-of-keyed-starts.md) has the options.

**Tests.** `TestARunThatAnotherSignalStartsAfterALossIsPaused`, and the expected failure `TestARunThatAnotherKeyStartsAfterALossIsPaused`.
