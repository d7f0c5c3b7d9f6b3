# Followers' rows, under an independent test

An independent test of [followers' rows](../design/rows.md) found no loss. It had four cores of a machine with a load of 80 to 140. Each figure is of one run.

## Mended

**A copy outvoted the sound replica.** A damaged leader and a follower that took its rows were two against the follower that executed, which was rebuilt
from the damage. The design had accepted that. It was shown in virtual time, and not on real processes.

A digest now names the nodes whose rows its sender has taken since all members last agreed, and is no vote against any but those. The list is flushed with the state,
or a restart would make a witness of a copy. There is one exception: a follower that parts from its leader within a stretch that all must execute is outvoted as before.
Each of the four parts has a test that fails without it.

The price is that a damaged follower which executes, beside one that copies, is not rebuilt either. The two stories look alike, so the alarm stays on in both.

| option | verdict |
|---|---|
| Discount a copy only until the next comparison | The sound replica would be lost 5 s after the load ends. |
| Discount every copy, without the exception | With rows on both followers, a damaged one would never be rebuilt. |
| Have the copy execute the stretch again | It may have flushed past it. |

**A stale description left out that the clocks disagree.** Views that had applied no entry did not know the last entry's ceiling, and a follower opens
its views anew after each stretch. This was found by reading. `TestARunThatWaitsToBeToldTheTimeSaysSo` has it.

## Mended later: RW1

**Rows fill a link that has room for the log, but not for both.** All traffic of 1,000 puts of 1 kB a second went through one queue, with the cores full.

| the link | mode | p50, ms | MiB sent |
|---|---|---|---|
| 52 Mbit/s | `never` | 45 | 224 |
| | `auto` | 146 | 286 |
| 42 Mbit/s, for half as long | `never` | 18 | 115 |
| | `always` | 228 | 136 |

The rate was kept. A follower pauses only after three vain waits in a row, and each stretch that comes in time ends that count. The leader's own test needs megabytes in a queue.
To forget vain waits only after 30 good stretches should mend it, but might switch rows off in an overload. 

The harm is a queue in the network, so the leader asks the kernel for the round trip of the rows' connection (`hosting/narrow.go`). On starved cores and loopback that stayed
under 1.3 ms, so it does not confuse a busy process with a narrow link. After six stretches that find it 10 ms over its best, or two that find it 30 ms over, or as many with
lost packets, the lane rests for 10 s, and then for twice as long each time. A follower also pauses when it has lost two stretches within 10 s, which needs no kernel's help.

| option | why not |
|---|---|
| Forget vain waits only after 30 good stretches | It sees no queue under 300 ms, and an overloaded leader's rows are late too. |
| Time a stretch from its first byte to its last | A reader that is short of cores, as all that ask for rows are, sees it come at once. |
| The bytes that the socket still holds after 100 ms | A slow reader looks the same, and a queue of 50 ms passes. |

The same load, with `auto` and full cores, on a crowded machine. Each is one run.

| the link | for | | p99, ms | p99.9 | MiB sent |
|---|---|---|---|---|---|
| 52 Mbit/s | 70 s | before | 477 | 561 | 454 |
| | | after | 27 | 136 | 365 |
| | 20 s | `never` | 8 | 32 | 111 |
| | | before | 348 | 380 | 132 |
| | | after | 414 | 477 | 120 |
| no limit | 20 s | after, with 97% of the stretches taken | 11 | 18 | 201 |

**Each try still costs**, as the short run shows: about three stretches go out before the queue is seen, and a link with a fifth to spare needs up to a second for them.
The tries end up 320 s apart. Only Linux tells the round trip, and behind a proxy it is that to the proxy.

## What the design had left unmeasured

- **A booking takes 2.6 kB of rows, and not 3.5.** The set-up of 200,000 trucks was about 23 of 58.5 MB, for 13,827 bookings. Runs are 1.5 kB of the rest. Rows that a later one of the stretch replaces are 1.4% of all.
- **A look-ahead of 1 MiB drops no rows.** A cold follower caught up on 16 s of 1,200 wake-ups a second, with no read on its loop, under `never` and `auto`.
  A rebuilt one made 1,800 under both. We believe that those are its first MiB of log, which it looks at before any read has shown that its store is cold. Smaller commands were not tried.
- **`auto` halves the reads for a wake-up** in that run, from 0.98 to 0.46 for each replica.
- **`auto` stays off on spare cores.** None were to be had, so the nodes were shown a made-up `/proc/stat`. At 30% they sent no stretch, and at 90% both followers took 96%.
  On real cores that were 67% in use on average, with bursts, rows came on and stayed on.
- **A wiped node with 40 partitions** had caught up after 10 s, under 2,000 puts a second, none of which failed.

## Leads

- A replica that was rebuilt from a snapshot also only repeats its sender, and still has a vote.
- A transfer whose sender is silent keeps its share of the node's budget until it is given up.
