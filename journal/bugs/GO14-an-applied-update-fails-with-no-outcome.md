# GO14: A request that cannot decode what it reads says neither "not applied" nor "outcome unknown", even if it has applied

Found by a test of the Go SDK's errors from outside. An applied update failed with no outcome.

**Cause.** Errors of decoding were passed on bare.

**Fix.** Reads say "not applied", and awaits, updates and pops "outcome unknown".

**Test.** `TestARequestThatCannotDecodeSaysWhetherItMayHaveApplied`.
