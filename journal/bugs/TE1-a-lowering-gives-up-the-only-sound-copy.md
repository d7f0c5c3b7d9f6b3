# Going to one replica deleted the only sound copy

Found by an independent test of the fix of RW2. Two copies had rotted, and the third node was down. Once it was lost, the lowering gave its replica up, and an acknowledged key was on no disk.

**Cause.** `lower` waited for the scrubs of the staying replicas that were well, and so for none if none was. The placement model had the same excuse.

**The same kind.** During a tie of digests, every replica reports a problem. That holds up the balancer, but made the replica of a drained or lost node count as broken, so it was replaced from the leader, which may be the wrong side.

**Fix.** A group gives up no replica while it is in doubt that those which stay are sound. A lowering needs as many that have passed a scrub as the group should have, and in a tie no replica counts as broken, and a move takes back the voters that were leaving.
The tie is known by the words of the problem, which the last release's nodes send too.

**Cost.** A group that has a tie, or too few sound replicas for its lowering, does not replace a lost node until an operator acts. The two that have outvoted a third count as tied until it is rebuilt or they restart.

**What is left.** A move can end before the directory hears of the tie, and a tie is kept only in memory. Both are from reading.

**Tests.** `TestALoweringKeepsALostReplicaWhileTooFewOthersAreSound`, `TestNoReplicaGoesWhileTheyDisagree`, `TestAMoveThatMeetsATieKeepsItsVoters`, and the model's rules, which now also judge a lowering that is called off.
