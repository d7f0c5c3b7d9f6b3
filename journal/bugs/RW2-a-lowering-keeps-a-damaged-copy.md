# Going from three replicas to one kept a copy that nobody had checked

Found by an independent test of replicas (RW2). A value had rotted on the node that was to stay. `cluster replicas 1` succeeded, the two sound copies were deleted, and the key was lost.

**Cause.** Placement asked only that no replica had reported a problem. Every other move ends with a copy that is checked as it is sent, and this one makes none.

**Fix.** All three ways to fewer replicas go through `lower`, which names the replicas that stay as unread. The controller has them scrub, and counts only a scrub that began after that.
A damaged one is rebuilt first. The controller compares a scrub's age with when it asked for the status, so neither an old status nor a pause of its own makes an old scrub count.
It does not use the planner's time, which is counted in rounds and so runs slow: a long scrub would always have looked too old.

**Cost.** A lowering takes as long as a scrub of the nodes that stay, at 8 to 128 MiB/s. A new leader of the directory asks again.

**Tests.** `TestGoingDownToOneReplicaKeepsNoDamagedCopy`, `TestNoReplicaGoesWhileOneThatIsToStayIsRotten`, `TestOnlyAScrubCountsThatBeganAfterALoweringNeededIt`, and a rule that `TestAnyHistory` holds every layout to.
