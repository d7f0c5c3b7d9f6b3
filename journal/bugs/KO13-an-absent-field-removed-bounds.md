# KO13: a retention without a bound removed both, and a closed output moved a group

A test of keys and streams had left both on its list.

**Cause.** No bound meant "keep all". A transaction's `retain` removed any bound that it left out. Go's runtime opens the null device in place of a closed output.

**Fix.** All three are refused, and so is `consume` into the null device, which cannot be told from a closed output.
A `consume` that fails after it has added streams to its group also exits with 3, and no longer with 1.

**Tests.** The story `streams`, `rpc/bounds_test.go`, `TestConsumeIsRefusedIntoAPipeOrASocketAndNotIntoAFile` and `TestAFailureAtTheFirstRecordDoesNotSayThatNothingHasChanged`.
