# IF9: a stop with too long an id had an unknown outcome

Found by a test of the connectors from outside.

**Cause.** perhapsApplied did not pass on TOO_LARGE.

**Fix.** It does.

**Test.** `TestNoConditionOrGuardOfABulkActionIsDropped`.
