# What an independent test of nodes found in format 13

It ran real processes. No acknowledged write was lost, and no answer was wrong.

## HT1: more calls on an HTTP/2 connection than the node has memory for

[Raising the limit](PB3-settings-that-operators-meet.md) from 250 calls to 10,000 broke clients that had left the queueing to their channel.
Each call holds 16 KiB from its arrival, so 10,000 overfill the lobby's pool, none can reserve its body, and the connection is evicted.
These are the puts that succeeded, of a burst on one connection, in one run each:

| burst | the node's memory | limit 250 | limit 10,000 | limit by memory |
|---|---|---|---|---|
| 20,000 small | 512 MiB, 1 GiB | all | 0 | all |
| 20,000 small | 4 GiB | all | 3,968 | all |
| 6,000 of 3 KB | 4 GiB | all | not run | all |
| 6,000 of 12 KB | 4 GiB | all | not run | 4,612 |
| 4,000 of 45 KB | 4 GiB | all | not run | 0 |
| 1,000 of 225 KB | 4 GiB | 0 | not run | 0 |

With the limit of 10,000, a connection also lost all of 9,900 waits, or of 2,000 at 512 MiB.

**The first fix** was a limit of what one connection can reserve at 32 KiB a call, about 3,000 for each 4 GiB. It left the larger bodies broken:
those that wait for memory fill the connection's window, so those that have memory never get their bytes. And 3,070 waiting pops lost their
connection, since a pop takes 8 KiB more for each partition that it asks.

**The cause** is that a client's queue costs the node nothing, and a call that has arrived cannot wait without harm. With a limit of N, every load
that fitted with 250 wants N/250 times the memory, whether that is for bodies, partitions, replies, or the mere arrivals of thirty connections.
The pool is a third of the budget, so no fixed limit above 750 can carry all that 250 carried.

**Fix.** The limit is 600. The first 250 calls of a connection take from the pool exactly as they did. The others have an annex of 350/250 pools,
and join the pool if that is full (`lobby/annex.go`). These are the puts that succeeded of 1,000, from Node's client, in one run each:

| the node's memory | body | `c0b31c01` | with the annex |
|---|---|---|---|
| 512 MiB | 8 KB | all | all |
| 512 MiB | 12 KB | 867 | all |
| 1 GiB | 20 KB | 0 | 675 |
| 1 GiB | 28 KB | 0 | 0 |
| 4 GiB | 60 KB | all | all |
| 4 GiB | 92 KB | 0 | 422 |
| 4 GiB | 130 KB | 0 | 833 |

Both carried 5,000 small puts at each size. Beside 590 waiting pops or reads, a put on the same connection took 3 to 6 ms at each size.
The process's peak was 353 MiB against 278 at 512 MiB, and 605 against 479 at 4 GiB, though only the new build also had the waits.
Node's client announces no length, so its bodies are counted up to the next power of two.

600 waits still hold up their connection, which `http.md` says. These options were only thought through:

| option | why not |
|---|---|
| Read waiting bodies ahead, at their own size | It mends only bodies. Pops, replies and the arrivals of many connections still grow with the limit. |
| A small window for each stream, held from its arrival | net/http cannot widen it later, so a large value would take a round trip for each 16 KiB. |
| Refuse streams when memory is short | Clients repeat a refused stream once at most. |
| Announce a limit of 250 plus the calls that wait, as that changes | This would be the whole cure. net/http sends its settings once, so it needs an HTTP/2 server of our own. |

## What held

- Three rounds of 60 random drains, splits, resizes, kills and pauses on four nodes under load, none awaited, ended on one node with all 46,000 puts.
- Three rounds of the recorder with one replica allowed. It objected only to the compensations that a terminate lists as owed, which it did not know yet.
- Spread lone replicas went back and forth between this build and `c0b31c01`, with kills under load. The raise was refused until a drain had ended.
- A rotted last write was noticed in 10 of 10 trials. `c0b31c01` forgot it silently in 9.
- Restores onto one, two and three nodes, a recovery, a drain whose target froze, an empty node at the only holder's address, and readiness on a full disk.

## Leads, only read unless said

- A voter stops sealing once its newest table has other voters, though it may commit alone until that entry is applied.
- A panic writes straight to standard error. With a full pipe the process may hang in place of ending, and lines that were queued are lost.
- With `AlwaysAllow`, a node that is unready for one stopped replica can be evicted while another is down, though it votes in other groups.
- A two-node folder of `keelson dev` that has lost `cluster.json` is refused as a new cluster (run). One that is stopped just after its founding may lack that file.
- A quarantine was only planted as a file, and not brought about by kills. A lone replica that is being moved has two hosts, and so waits five minutes.
