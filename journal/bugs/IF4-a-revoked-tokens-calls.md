# IF4: a revoked token's writes applied when a cut healed

Found by a test of the connectors from outside.

**Cause.** A route dropped only the calls of closed connections, and the node's own driver never closes.

**Fix.** Before it uses a new link, a route withdraws the calls whose callers have gone or lost their rights.

**Test.** `TestACallWithoutACallerIsNotSentOnAndDoesNotStayParked`, and `TestARevokedTokensWriteIsDroppedByANodeThatHearsLate` for gRPC and
thin links. The original case has not confirmed the fix.
