# A group that should have had three copies deleted one of its two

Found by an independent test of operations (OP12). The node that was to stay died during `cluster replicas 1`, and the operator went back to three. When that node was given up, groups moved to one other node, and the third deleted its copy.

**Cause.** The lost node was swapped for one other, and those that were leaving went on leaving.

**Fix.** A lowering is called off as soon as fewer replicas would stay than the cluster should have, not counting a broken one. The leaving nodes are taken back, as arriving.

**Left as it is.** A group that has already entered the joint table waits for the dead node. That may have committed the next table, and then written alone, so only a recovery can go on without it.

**Tests.** `TestALoweringIsCalledOffIfTooFewWouldStay`, `TestALoweringThatIsTakenBackKeepsTheReplicasThatWereLeaving`, and a rule of `TestAnyHistory`.
The check that found it waits to see such a move still under way after the return to three, which the fix ends at once. It holds if the controller's note of the call-off counts as that moment.
