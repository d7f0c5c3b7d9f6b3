# One replica means one node

**The problem.** A lone voter on one of several nodes sees the same when the others have died as when it is cut off and replaced.
To serve loses writes in the second story ([CR1](../bugs/CR1-a-replaced-lone-voter-went-on.md),
[NY1](../bugs/NY1-a-cut-off-lone-voter-goes-on-for-14-seconds.md)). To wait stalls it in the first
([DK1](../bugs/DK1-DK5-a-short-pause-stopped-lone-voters-for-good.md)). Five fixes in a row each moved that line, and the shape was the default for two nodes.

**The rule.** From format 13, a cluster with one replica has all groups on one node, the *seat*. It is then a single node with
gateways, and makes a single node's assumption: nobody starts a copy of its disk while it runs.

| way in | what happens |
|---|---|
| `cluster init`, `restore`, `dev` | One replica on several nodes is refused, and so are two nodes. A backup with one replica gets three on three nodes. A folder of `dev` from before still opens. |
| a node joins | It gets nothing. The balancer and preferred zones move no lone replica. |
| `cluster replicas 1` | Each group first gets a replica on the seat, if it has none, and then drops the others in one move. |
| a drain, a removal, a failed disk | All groups go to one new seat. |
| a drain that is taken back, a recovery | The groups gather where most of them are. |
| the raise | It is refused while lone replicas are on several nodes, also while groups are still growing. |
| an empty node at the seat's address | It is refused. It had nothing to rebuild from, and the real node would have stopped on finding it there. |

## Options

- **A lease.** It does not help, since the lost write is the one taken after the disk was copied. It would also make one node depend on others.
- **Two nodes found a cluster on the first, and the second waits.** Someone who names two nodes expects two copies, and would get one without a word.
- **Refuse `cluster replicas 1` on several nodes.** A cluster with three replicas cannot drain its third-last node, so there would be no way back to one.
- **Name the seat in the layout.** That is one more field to keep true through drains and recoveries. The seat is instead the wanted node with the most
  lone groups, and each move adds to its lead. While there are none it is chosen by health, room, zone and the replicas that it has.
- **Gather before the raise too.** A cluster that was spread on purpose may not fit on one node, so it keeps the older placement until its
  operator drains it. One that is not spread follows the rule in any format.
- **Delete the guards** (330 lines). They stay, since a cluster may run unraised for long, and moves and recoveries still spread lone voters for a while.
  On a seat in format 13 they act only on evidence: it stops when a successor is found at its address, and never for silence.

**A wrong guess.** The first version let a seat that had been frozen wait for one whole round of calls. With both idle nodes stopped, a put after a
freeze of 2 s took 6.9 s. With that wait bounded at a second it took 0.7 s (one run each). Before the raise the same put failed after 10 s.

**What is left.** After a reboot the seat still waits for the idle nodes or a vouch, since its disk may be from [before the cluster grew](two-histories.md).

**Tests.** `single_test.go` in `placement`, `one_node_test.go` in `node`, and `TestNoClusterBeginsWithOneReplicaOnSeveralNodes`. `nodetest` founds a cluster
with one replica on several nodes in format 12, which keeps the guards under test.

**Older reproductions that the rule ends.** LG2, LG3, OP4, OP7 and OP9 are about that shape. On a build changed to found clusters in format 12, the last four held.
LG2 could not begin, since it waits for the balancer to spread a drained cluster again. LD12, LD14, PT24, PT29 and RD4 use the shape only to stop one partition.
All five held when they were [ported to three replicas](../runs/tests-replaced-for-format-13-nodes.md).
