# IF7: guards against repeats were dropped

Found by a test of the connectors from outside.

**Cause.** Bulk actions never read the key, and the lists of flags and headers that must not be empty had gaps.

**Fix.** Each is refused.

**Test.** `TestNoConditionOrGuardOfABulkActionIsDropped`, which does not cover the flags.
