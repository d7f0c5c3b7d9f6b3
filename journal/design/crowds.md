# Crowds of workers, followers and clients

All figures are from three nodes with one partition, on four cores of a crowded virtual machine that also held the clients. Each is one run.

| | before | after |
|---|---|---|
| 2,000 `Execute` a second, 4 workers: p50 | 10.4 ms | 9.7 ms |
| the same with 1,000 workers | 1,910 ms, and half the rate | 13.3 ms |
| 30,000 followers in one client, 2,000 appends a second: p99 of delivery | 3,132 ms | 13 ms |
| 5,000 followers of one stream in one client, 100 appends a second: p99 | 101 ms | 22 ms |
| the leader's cores for those | 1.15 | 0.21 |
| the same with the older client, which sends every read: p99, and the leader's cores | 101 ms, 1.15 | 137 ms, 0.88 |

[Leases](self-dozing-leases.md) were not yet changed in these runs. In the last row the cores were full, and the client had most of them.

## Describing a run

Every wait for a run described it, and that decoded every lease to tell whether the workflow is served. A prototype stopped at the first lease that serves it, and brought the p50
from 4,772 to 27 ms. But a namespace with several services has hundreds of other leases before that one. A count by workflow would need rows that format 5 has not written.
So the answer is kept in memory until a lease is opened or ends (`Tx.Recall`). Only queries use that, and they answer the same without it. A list of runs still reads the leases.

## The line of polls

Each entry walked all parked polls once to feed them, twice to sort them by zone, and once for each favorite. Now a line knows how many supplies its polls are after, and the walk
ends once each has nothing left. A poll that was sent twice is found by a count of bodies. A line of over 128 is sorted at most every 40 µs for each poll (at 10, sorting was 3% of the nodes' CPU with 400 workers), so near workers' new claims may stand
behind far ones for that long. Polls of an idle supply at the front are still passed one by one, at the cost of a comparison each. A line for each supply would end that, but needs a new rule
for supplies that overlap, so it was not built.

## Followers

One client polled beyond 16,384 waiting reads of a partition, which has room for 65,536. Followers now get 40,960 of those, and still poll beyond that.

Followers at one place in a stream share a read in the client, which is where the gain is. A node's own client does not share, since its callers have rights and budgets of their own.
At the leader, a read that repeats the one before it gets the same encoded reply. We had expected that to be the cure, and it saved only a quarter of the leader's CPU: each read must still be
decoded, confirmed, parked and answered. Thousands of followers of one stream in separate processes remain that costly.

## Spreading clients

Clients with the same addresses all stayed with the first. Shuffling the addresses does nothing for those that have one. Moving every client costs each short-lived one a dial, and makes
a small cluster harder to reason about. So the greeting counts the node's connections, and from 32 on a new client draws a node, and moves there if that has fewer. The draw includes
its own node, or a burst of clients, which are all counted there at first, would leave that nearly empty. Clients do not move later, so a node that has restarted fills up only with new ones.
