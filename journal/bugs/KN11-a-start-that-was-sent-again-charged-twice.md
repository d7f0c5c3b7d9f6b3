# KN11: a start that was sent again after a restore charged twice

Found by an independent test of restores.

**Cause.** A run's keys came from its request's session.

**Fix.** They now [come from its idempotency key](../design/keys-of-keyed-starts.md), if it has one. The bound of four levels below a released run stays, since an endless chain would otherwise be paused for ever.

**Test.** `TestAKeyedStartThatIsSentAgainAfterALossHasItsKeys`, `TestAKeyedStartThatIsSentAgainInAnotherPeriodIsPaused`, `TestAKeyThatIsUsedAgainOnceItIsForgottenGivesNewKeys`.
