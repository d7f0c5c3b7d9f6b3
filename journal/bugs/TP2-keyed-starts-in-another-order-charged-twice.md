# TP2: two keyed starts of one run, sent again in another order, charged twice

Found by an independent test of the fix of TJ3, on real processes.

**Cause.** The run's keys came from the request that came first, and were taken for the old ones.

**Fix.** A run that a keyed signal starts is paused as "may be new". One that a keyed start or push begins under an id makes no call before the release,
and is paused so if a second key has named its id by then (`rival_starts.go`). [The design](../design/keys-of-keyed-starts.md) has the options.

**Cost.** Between a loss and its release such runs stop at their first call, and not at their second. Each costs a row for the keys' retention.

**A test was replaced.** The expected failure sent only the second of two lost starts again. That looks just like a booking's only start, so it could
pass only by the option that was taken back. Its successor sends both, as the runbook says and the check does.

**Tests.** `TestARunThatAnotherSignalStartsAfterALossIsPaused`, `TestARunThatAnotherKeyStartsAfterALossIsPaused`.
