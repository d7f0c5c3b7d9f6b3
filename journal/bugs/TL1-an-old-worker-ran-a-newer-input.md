# TL1: an old worker ran a newer input without its field

Found by an independent test of the mended rule for writing back. A worker of `f3fb8e5f` billed 100 in place of 30, where it should have blocked the run.

**Cause.** Its SDKs take an input with any `passed_on` for a first one, and the new SDKs sent one always.

**Fix.** The new SDKs send `given_names`, from format 14 on, and never `passed_on`. Until the raise, all of an input counts as given.

**Test.** `TestAHigherVersionConvertsWhatALowerHasMadeAndNotWhatACallerHasGiven`, which also asserts that no history has a `passed_on`.
