# L43: `cluster wait` succeeded while two followers had no link

Found by a tester of the operator's tools, as lead 43.

**How it showed.** With the link between two followers cut, the command said that any node may stop. Raft takes no detours, so without their leader those two cannot elect another.

**Cause.** It looked only at how far the replicas had come. Nor would the nodes' lists of detours have been enough: the followers of an idle group never call each other, and so do not notice the cut.

**Fix.** Once all replicas have caught up, the command asks for statuses with the header `Keelson-Check-Links`. Each node then pings those that it shares a group with, directly, and lists any that fails among its detours.
The wait goes on while two nodes of a group have no link.

**Test.** `TestAWaitDoesNotEndWhileTwoFollowersHaveNoLink`.

**Cost.** Two more looks, each with a ping both ways between all nodes that share a group. The command also waits for a cut link that a group of five could bear.

**Relatives.** `/readyz` still looks only at a node's own replicas and their leaders.
