# Two histories

A copy of a folder from when its group had one replica needs nobody's vote. After a reboot it used to wait two seconds for a call, and then answered
from the old data. It also had a directory of its own, and layouts were ordered by version alone. So once it had changed its layout more often than the real
cluster, the healthy nodes took its layout for the newer, found themselves missing from it, and exited with the advice to empty their folders.

There are two remedies, and we need both. A lone voter waits whenever anything tells it of other nodes. And since one case can never be closed, and an operator
can be wrong, a second history must be recognized and do no harm. The options below were reasoned, and only the chosen ones were built.

## Which layout descends from which

A node must judge a layout without the directory, however many versions it has missed.

| option | why not |
|---|---|
| The parent's hash | It checks one step, and gossip skips versions on purpose. |
| The hashes of the last N versions | The controller may write four versions a second, so a node that is away during one rebalancing could pass any N that fits in a layout. |
| A version vector over the nodes | An old folder is the same node with a shorter memory. Its entry soon passes the real one, and it then looks like a descendant. |
| A new timeline only where we know that history may fork, as in PostgreSQL | It is the smallest, but misses each fork that we have not thought of, such as a folder left behind with its witness. |
| A new timeline whenever another process writes | It was chosen first, and [overflowed](../bugs/K17-long-away.md) behind a load balancer. |
| **A timeline for each process that writes** | Chosen. |

Each layout has a random *timeline* beside its version, and lists the last version that it has of each earlier timeline. A process goes on in a timeline only from a
descendant of the layout that it wrote last, and a write with an unknown outcome ends the timeline. Each timeline is therefore a chain with
at most one layout for each version. So B descends from A exactly if B is on A's timeline with a version at least as high, or lists that timeline with such a version.
Gossip and the dial of a link name the timeline along with the version, and a link between two histories is refused.

**The bound** is 1,024 earlier timelines, of any length. It counts the processes that have written, and their writes with unknown outcomes. A node that has
missed more cannot tell, and does the safe thing: it reports two histories and keeps everything. An operator then moves its `identity` file aside.

**Recovery is the one exception.** It begins from the newest layout that the survivors have. The lost directory may have written a later one, which can still reach a
survivor afterwards. So a node also believes a layout that has more recoveries of the directory and still contains it. That is sound because such a recovery gives up
every node that it could not ask. A restore needs no exception, since it founds another cluster.

## Who stops

Nothing in two layouts says which is the true one. Stopping every node that has met another history would let one old folder take down a healthy cluster. So a node stops
only if it could give wrong answers should the other be right: if it is some group's only voter, or if the other history has recovered the directory without it. Every other replica is
covered by [the rule for old disks](old-disks.md). The stop is saved, because after a mere restart the witness would vouch for the disk. Where every group has one replica, both sides stop.

An old folder that takes writes and never changes its layout would look like an ancestor. It would be rebuilt, and those writes deleted. So a directory that starts
without having heard from others begins a new timeline first, and the node's other lone voters wait for that.

## When a lone voter may start

A lone voter that cannot prove its disk must learn whether its group has grown or moved. The layout says so, since a group changes only after the layout has.

- A partition asks the directory, with a linearizable read. It waits while the directory is down.
- The directory's own lone voter waits for **every** other node in its layout or in its `--join` to show a layout of the same history. An empty node does not count.
- If it is the layout's only node, and the cluster has had others, it waits for a newer layout or for an operator. That covers the survivor of a `cluster recover`.
- A cluster that has only ever had one node admits only a newcomer that its `--join` names.

Take a copy of the directory's only voter, after which the real directory went on. If the copy's layout has other nodes, every one of them must answer. The directory
can have gained a voter only on one of them, or on a node that joined later. A node saves its layout before it starts a replica that a move brings it, and new layouts reach
all nodes that are up. So some answer is newer, unless every one of those nodes has missed all that happened since or is an old copy itself. If the copy's layout has no other node but the cluster has had
one, it never starts by itself. Otherwise the cluster grew by a node that the flags name, and that node has never had a layout without itself in it.

The price is an operator's `cluster vouch` after a reboot, where groups have one replica and a node is dead, or where a cluster has shrunk to one node.
We chose that over a flag that says "I am alone", which would be one more thing to be restored by mistake.

## What no rule can close

Take two runs. In the first, a node that has never known another is stopped at time t, and its machine reboots. In the second, the same node is copied at t, goes on, perhaps grows into a
cluster, and is later put back **with its folder and its flags** as they were at t, on a rebooted machine that no other node reaches. The process then reads the same flags, the same
disk and the same empty memory in both, and receives no message. Its clock may show the same, since the first machine can be off for as long. So any rule does the same in both. Either it answers from old
data in the second, or no single node ever comes back from a reboot without an operator. We keep single nodes usable, and whoever prefers the other side can name an address
in `--join` at which nothing answers.

A client can know more than the node. A lone node admits the next one itself, so it cannot merely be behind a client that has heard of a later node, and both SDKs
refuse it. That does not help a new client, or one over HTTP.

The same argument covers nodes that are all put back together, or that have all been away since the copy: each sees just what it would after a power cut.

## Counters

A restore sets each partition's counter to the time in microseconds. Two restores of one backup share nothing but the clock, so no rule can do without one. That works
only while no counter is ahead of the time, and a recovery added 10¹², which is eleven and a half days. Now its leap stops at the heir's clock. Before a first restore a
counter is decades behind the time, so there the leap still needs no clock. Leaping to the time in every recovery would have let one fast clock spoil any cluster's next restore.
Since [ZZ1](../bugs/ZZ1-a-disk-from-before-a-recovery.md) every leap goes by the clock, but stays thirty years behind it until the first restore.

The time of a restore was the log time of each partition's first entry. That may still be the backup's own, if one of the first two clocks that the leader reads is slow, and then
two restores gave out the same numbers. Now it is the median of all the new nodes' clocks, and is part of the layout. An heir leaps from that time if it has
missed the entry that applies it.
