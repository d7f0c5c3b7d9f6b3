# TD2: `TransactOnce` and keyed signals started runs under new keys

Found by an independent test of format 14's rules for runs, on real processes. Sent again after a restore, each charged twice.

**Cause.** Only a command's own idempotency key gave an origin, and these have none.

**Fix.** The transaction's mark and a lone signal's key give one too. If runs are kept for less than a period, a signal's key may be forgotten within it, so its run is paused instead. So is one that a signal starts only later: the fuzzer's families showed, in 11 of 5,000 seeds, that such a run could outlast the record of its twin.

**Test.** `TestAKeyedStartThatIsSentAgainAfterALossHasItsKeys` and `TestASignalsKeyGivesNoKeysIfRunsAreKeptForLessThanItsPeriod`.
