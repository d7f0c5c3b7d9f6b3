# Heavy reads, and the hour's p99

The first hour of `soak.json` ended with a p99 46% above its start ([disk-cost.md](disk-cost.md)). There were three suspects: the audit's
lists of runs, a crowded host, and the store's age. **Lists did hurt bookings badly, and that is fixed. The p99 still drifts by more than 20% in
some hours.** It follows the host's speed, but we have not ruled out age. [benchmarks.md](../runs/benchmarks-to-format-5.md#an-hour-with-retention) has the hours.

Unless it says otherwise, a figure here is from a virtual machine of 8 EPYC cores with three nodes and one partition, at the 3,200 bookings a
second that a partition carries at peak.

## What a list cost

A listed run is a lookup on disk: about 50 µs, half to find the key and half to fetch the value from its blob file. So a page of 1,000 held
the loop for 50 ms. With `keelson workflow ls --limit 0` running, time to reserve went from a p50 of 10 ms and a p99 of 19 to 65 and 152.
Scanning keys and reading a stream raised the p99 only to 23 and 22, since their rows lie together.

## The design

A query for many rows stands in a line. The loop gives that line 250 µs when it has nothing urgent to do, and a quarter of its time when it always has.

- **A page is read in several goes, on the node.** Each go is a whole query that begins where the last ended, so views hold nothing across entries.
  Short pages that the client continues would be less code. But 250 µs is a handful of runs, and each would cost a round trip. That was not built.
- **Two pages are read in one go.** One route's keys must not show half of a transaction. And a stream's first page may begin at a record
  that is about to expire.
- **The store's own long steps are cut up too:** the [first sort of a table](rows-in-memory.md), and a walk over deleted rows, which Pebble does
  inside one call. Both go 256 rows at a time. They have tests, but we did not time them apart from the rest.
- **Linearizable reads at followers** would spare the leader altogether. They need a change of the protocol, and a follower's loop
  would need slices all the same, since commits wait for it. Not built.

The machines' speed drifts by more than the differences between designs. So one run changed the design every 2 s, while a client listed runs as fast as it could.
These are medians of 20 seconds each, on two machines:

| design | p50, ms | a second's p99, ms | runs listed a second |
|---|---|---|---|
| nobody lists | 10.8, 9.9 | 16.5, 13.5 | |
| whole pages, as before | 72.7, 70.7 | 124, 122 | 17,300, 20,500 |
| slices of 250 µs | 12.7, 10.5 | 33.5, 21.1 | 11,000, 15,100 |
| the same, and `runtime.Gosched` between turns | 12.9, 10.6 | 28.7, 21.2 | 9,300, 12,800 |
| that with slices of 100 µs | 12.5, 10.7 | 25.3, 19.5 | 9,000, 11,700 |
| **250 µs, then a rest of 250 µs** | 12.5, 11.3 | **22.0, 18.2** | 4,400, 5,500 |
| 250 µs, then 750 µs | 12.4, 10.8 | 23.8, 19.6 | 3,000, 3,600 |
| 500 µs, then 1,500 µs | 12.3, 10.6 | 26.1, 16.8 | 3,000, 3,800 |

Slices alone (`83c1962`) gave back the p50, and left the p99 up to twice as high. We guessed at single slow lookups, but fewer than 2 slices in 1,000 took
over 2 ms. Our next guess, not proven, is that a loop which never sleeps takes one of the node's three threads from its log and its connections. A rest helps, so a busy
leader rests in the middle of a page. Followers and idle leaders do not. **The price is that a busy leader lists runs at a third of its old speed.**

We feared for streams' followers, which stand in the same line. With 3,000 of them the p99 was 12.2 and 18.6 ms before, and 11.8 and 18.8 after.

## The audit's reader

It must read each run before retention removes it. We tried it with a retention of 30 s, and 25 s at three times the peak rate.

| nodes | reader | audits passed |
|---|---|---|
| before | before | 2 of 2 |
| with slices | before | **0 of 4**: it missed 13,800 to 69,300 of 591,695 runs |
| with slices | now | 5 of 5 |

When late, the old reader turned to the leader, which no longer gives it more than a quarter of its time. And each sweep began at the *arrival* of the oldest booking not seen to
end. Under overload bookings start long after they arrive, so it read ever more runs again. Now it stays with followers, and begins at the oldest run that it saw
unfinished. It checks all that it did. No run lost a stream's records.

A first attempt offered four times the peak for 60 s, and failed with the old nodes and the new. Its backlog was longer than the retention, so signals expired before their
runs began. One of the four failures above had that too. Meanwhile the old nodes, held up by the reader, committed as few as 4,700 steps a second, and the new ones 15,500.

## Age, or the host?

Beside each hour a script timed a fixed loop every 5 s, and noted stolen time. From the first measured phase to the last:

| code | p99 | nodes' CPU | the fixed loop | stolen, % | correlation of each minute's p99 with the loop, with stolen time, and with age |
|---|---|---|---|---|---|
| old | +5% | +3% | +3% | 0.1, 0.1 | 0.37, 0.22, 0.02 |
| old | +32% | +4% | +9% | 0.1, 0.3 | 0.51, 0.54, 0.59 |
| new | +38% | +35% | +38% | 0.1, 0.7 | 0.83, 0.73, 0.79 |
| new | +38% | +10% | +9% | 0.1, 0.1 | 0.71, 0.33, 0.71 |
| new | +16% | +1% | -4% | 4.2, 6.2 | 0.09, 0.92, 0.31 |

The nodes' CPU moves with the fixed loop, to within 5 points, so a step costs no more as the store ages. The host got slower or more crowded in four of the hours.
In the one where it held steady, so did the p99. But the p99 rose in all five, and twice by far more than the loop. A replica's loop is about half busy, so
waiting should grow faster than work does, but that is an argument and no proof. It takes an hour on a machine without other tenants to settle it.

Profiles of the old code show no trend. Of 30 s at minute 9, and then at minute 45, `Apply` took 11.6 and 10.0 s of a node on one machine, and 10.1 and 11.5 s on the other. Listing took 4.4
to 5.1 s in all four.

On one machine the old code was healthy too: in those profiles only a follower lists. So lists may explain the first hour's worst seconds, but not a drift.

## A compressed soak that showed little

At the full rate on 32 cores, with a retention of 90 s, the p99 rose by 32 to 63% from second 130 to 250, with old code and new alike, but for one disturbed run. CPU rose by 6 to 8% too. We
think that we began to measure before the store had settled: the hour has 600 s for that. Its last 30 s were meant to have an operator. A mistake in our
script gave that a bad address, so it only started processes as fast as it could. The p99 then rose by 64% or more, so on a full machine a client's own CPU seems to count too.
