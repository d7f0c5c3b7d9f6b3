# The engine: what it gained, and how far the roofline is

The parts have entries of their own: [objects](run-objects.md), [sequences](sequences.md), [sessions](session-cache.md), [flat decoding](flat-commands.md),
[segments](segments.md), [the beat](beat.md), [the leader](lean-leader.md) and [workers](cheap-workers.md). [The runs](../runs/bookings-at-format-7.md) have the figures.
The wait was halved. The nodes' CPU fell by only a quarter, where the aim was 60%.

| µs a step over all replicas, `sprint.json` | before | after | a prototype | estimated floor |
|---|---|---|---|---|
| apply | 58 | 48 | 9 | 3 |
| sockets and the scheduler | 21 | 17 | 18 | 4 |
| the log's writes | 6 | 4 | 10, with Raft | 4 |
| flushes and compactions | 9 | 8 | 3 | 2 |
| the rest, with what profiles miss | 51 | 34 | 14 | 1 |
| all | 145 | 111 | 54 | 14 |

The first column is from one profile, and the second from three. So the nodes are eight times above the floor, and apply is most of the miss.

## Why apply gained little

The prototype had its own rules for the booking's commands, in 43,000 instructions. We kept the real rules and changed what lies under them,
which took a booking from about 260,000 instructions to 180,000, and from 106 allocations to 12. What is left is flat. The largest shares of apply are
saving a run (17%), writing objects and lasting rows back (14%), and decoding with warming (11%). Nine rows of a booking still reach Pebble.

`BenchmarkPeak` flatters it. There a booking takes 33 to 38 µs on the loop, and in a cluster 65 to 80. The ratio was the same before.

| guess at that gap | test | result |
|---|---|---|
| Fifteen replicas share one cache and the memory's bandwidth. | Fifteen copies of the benchmark at once, on 150,000 bookings | 27 to 28 µs against 25 to 28 alone. Wrong. |
| The code is too spread out. | A build guided by a cluster's profiles, twice in turn | 26 µs against 25 and 28 in the benchmark. In `sprint.json`, three times in turn, the nodes took 100, 102 and 101 µs against 110, 104 and 104. That does not pay for a profile that goes stale, and a second build of every package. |
| A loop wakes with cold caches. | Followers apply every 160 ms in place of every 20, in one crowded run | Their apply fell by about 15%, or 4 µs a step. |

The last is [a patch](../alternatives/followers-apply-seldom.patch). It makes stale reads older and a failover slower, and explains only a part.
The benchmark also lacks much of the relay's traffic, and a busy machine's cores share their hardware. Neither was measured.

## What to try next

- Rules that change a run in place, with no copy: about 8% of apply.
- Fewer rows for an ended run: its listing, its chore and its locator could lie in its segment.
- Followers that take the leader's rows. A prototype rejected that when typed apply seemed to cost 15 µs a booking. At 70, taking rows for 11 to 34 would save more than anything else here.
  It would end the replicas' independent digests.
- A commit that carries the next wait, which would spare a booking one command.
