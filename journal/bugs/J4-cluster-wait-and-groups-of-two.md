# J4: `cluster wait` succeeded for groups of two

Found by a tester of the operator's tools, on real processes.

**How it showed.** A recovery left two of three nodes, and each group on both. `cluster wait` succeeded, and stopping either node then stopped all service. This broke D88.

**Cause.** The fix for W2 asked for no more replicas than the cluster has nodes. Its review took groups to stay on their heirs, but a recovery keeps every host that survives.

**Fix.** A group needs three replicas, or as many as the cluster is set to keep, however few nodes there are. A cluster of one node stays exempt. `/readyz` keeps its exception for too few nodes.

**Test.** `TestAGroupThatHasYetToGrowHasNotCaughtUp` has the new cases.

**Cost.** On two nodes the command fails until a third is added, or the number of replicas is lowered.

## A lead: `/readyz` while a group cannot grow

A node that starts is not ready while any group has fewer than three replicas, and enough nodes are listed for it to grow. That can last: a node that is down counts until it is lost, which it never is with `--replace-after 0`,
or while half of the nodes are silent. A spare with a full disk counts too. This was read from the code, and `TestANodeIsNotReadyWhileAGroupHasYetToGrow` shows the case of full disks.
It is left so, because D88 asks for it: the node with a group's only copy may not stop. Nodes that were ready stay so, and the wait ends when the operator starts, mends or removes the node. `docs/monitoring.md` now says so.
