# IF5: short polls left their waits at the leader

Found by a test of the connectors from outside.

**Cause.** The node's driver told nobody when a caller gave up.

**Fix.** The gateway withdraws such calls after 100 ms. That costs up to ten looks a second at all pending calls.

**Test.** `TestACallWithoutACallerIsNotSentOnAndDoesNotStayParked`.
