# IF1: two small transactions on a thin link crashed the node

Found by an independent test of the connectors. A second transaction under the first one's id ended the process with an index out of range.

**Cause.** The partition answers a used id with the stored reply, and the driver indexed the new effects by the old results. No goroutine of a thin link recovered a panic.

**Fix.** Every command's reply passes through settleCommand, which refuses one whose results do not fit the effects. That covers limits, redrives and the HTTP calls too. The goroutines that work for a client run under contain.Panic, which ends only the request or its link. Code that changes a replica is left out on purpose, since its state cannot be trusted after a panic.

**Test.** `TestAUsedIdIsRefusedForOtherEffects` and `TestAPanicInARequestEndsOnlyItsLink`.
