# FW1 to FW5: gaps in the adoption of forks

Found by an independent test of the fix of KN12. A fork charged after the refund if its source's branch lost a race (FW1) or the
failed parent was replaced (FW3). Forking a failed child ended the wait for its grandchild (FW2). Two new waits deadlocked under a limit.

**Cause.** The adopted member had no branch, a parent that was not found meant "go on", and a fork ended its source's membership at once.

**Fix.** The parent finds the branch in its history. A fork is paused unless the parent is known to have undone nothing. The source's
membership lasts until the fork has its own. [Held runs' notices](WF7-WF11-WF12-KN26-rivals-were-predicted-once.md) end FW4 and FW5.

**Tests.** `TestARaceStopsTheForkOfItsLosersChild`, `TestAForkOfAFailedChildLeavesItsParentWaitingForTheGrandchild`,
`TestAForkIsPausedIfItsFailedParentWasReplaced`.
