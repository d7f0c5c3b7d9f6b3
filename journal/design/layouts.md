# How a layout gets to every node

At first every node watched the directory, and saved each layout before it used it. That was enough for a few changes
of the settings. With moves it has three faults. A node that was away while the directory moved cannot find it. Nothing
spreads while the directory is down. And its leader sends each layout to every node, and every node syncs it.

## The options

1. **All watch the directory**, as before (`3e43bb7`). It would still need a second way, for the first two faults.
2. **A tree of long polls.** A frozen node would hold up all below it until they timed out, and a split waits for the
   slowest gateway. Not built.
3. **Push to random nodes.** To miss nobody it needs about ln n calls from each, and then only probably does. Not built.
4. **Push along a de Bruijn graph**, which we chose. The node at place i tells those at 4i to 4i + 3. A wave can start
   anywhere, reaches 1,000 nodes in five hops, and comes to each by four ways.

A call carries only a version, and its [timeline](two-histories.md). Whoever is behind fetches the layout from one caller, so it travels about once to each
node. Waves are at least 100 ms apart, and carry only the newest layout. Only the directory's own nodes watch it.

Two more occasions use the same call. Each dial of a link carries a version, so a node that acts on an old layout is told by
the first node that it talks to. And about every 4 s each node calls any other. That finds a node that was away, even
if all the nodes that it knew are gone, since the others still know of it.

A layout takes effect in memory first. It is saved at once if the node's own partitions changed, and otherwise at most
every 10 s. That is safe only because [a node's own layout deletes nothing](joining.md).

## Measured

`keelson dev --nodes 999 --partitions 333` on the 32-core Xeon, with a layout of 28 kB, at `b6a2c63` but for unrelated
commits. A throwaway program held a client's connection to every node, added addresses to the layout one at a time, and noted when
each connection had it. For option 1, the same code was changed to watch and save on every node, without gossip. One run each.

| | all watch | gossip |
|---|---|---|
| one change a second, eight times: until every client has it | 232 to 316 ms | 169 to 341 ms |
| CPU of all nodes in those 8 s; about 20 s of it is there without changes | 63 s | 73 s |
| of the busiest node | 2.8 s | 0.45 s |
| written to disk | 262 MB | 51 MB |
| changes one after the other, up to 20 a second | 100 in 6.9 s | 79 in 12.5 s |
| then the last reaches every client after | 1.9 s | 0.7 s |
| CPU of all nodes; of the busiest | 120 s; 12.4 s | 382 s; 1.2 s |
| written to disk | 287 MB | 98 MB |

**We expected gossip to be cheaper, and in total it is not.** In a burst it costs three times as much or more. A wave is five
short HTTP connections for each node, and in a profile of 210 nodes those calls outweighed the layout itself. With 999 nodes on
32 cores that fills the machine, which is why the changes came slower. What it buys is that no node's cost grows with the
cluster: in the burst the busiest node went from nearly two cores to a tenth of one. Keeping the four connections open
should save much of the rest, and was not tried. With 15 nodes, on a busy machine, a change reached every client in 6 to 15 ms.

**What the measuring found.** The first burst wrote 663 MB although hardly a layout was saved. Each partition's leader
logged every new version of the layout, so that each change woke every resting group and cost 999 syncs. That run
changed a setting, which has to be logged, but a join or a move cost the same. Now the layout says when its settings last
changed, and only that is logged. Comparing the settings themselves would not do: a partition that missed a change and its
undoing could get the change later, from a leader with an old layout.
