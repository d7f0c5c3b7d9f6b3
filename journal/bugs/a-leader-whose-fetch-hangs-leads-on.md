# A leader whose fetch hung kept the lead for ever

A read of the disk that hung used to stop the replica's loop. Its heartbeats stopped too, so the others elected a leader within about a second, and
its links were closed after two. Once rows were fetched beside the loop, the loop went on: it sent heartbeats, logged and committed, but held back
the entry that needed the row, and so all later ones. The partition took no writes while two sound replicas stood by. It was never released.

Nothing noticed. The check for a stalled disk knew only log writes and flushes, and a leader's fitness goes by commits that have ended.
A second reading found it by asking what the old blocking had been good for. In `TestAStuckFetchCostsTheLead`, the leader had applied 3 of
16 committed entries after a minute, and its status said that it waited for nothing. A stale read on a follower likewise waited for as long as the disk.

A fetch that makes no headway now counts as a stall. After 2.5 s a leader hands over, and no such replica campaigns or serves. Queries that wait
for a fetch are sent elsewhere. A group does not rest during a fetch, or those ticks would take two minutes.

| option | verdict |
|---|---|
| count how long an entry is held back | It misses a row that only queries need |
| count a fetch's age | 16 fetches of up to 4,096 rows overlap, so on a disk that is only busy, all three replicas could call themselves stalled |
| count the ticks in which a fetch has read no row | Chosen. A fetch that queues for the node's readers goes by their reads |

## What is left

The lead moves after 2.5 s, as for a write that hangs, where a read on the loop costs about one. A stale read that is parked on such a follower
stays until its wait is over, and is then answered by the leader.
