# The window leaves out entries in flight

## The problem

`cold.json` at 4,096 MB fell behind before any fault. Whole runs of `ed78ae79` did 63,000 to 67,000 of its 82,000 steps a second, at a p99 near 50 s, where `f3720e06` had done 79,000, 68,000 and 73,000 at 19 s.
In three short runs of each, in turn, `df7ec6f9` held the rate at a p99 of 74 to 116 ms. `0e9c1ae0` did 72,000 to 81,000 at 418 to 1,114 ms, with wake-ups 4.6 to 8.6 s late. The wait was in `take`.

## The cause

[The window](window-of-steps.md) had shrunk from 768 steps to 512, and had begun to count awaited runs. It also counted the steps and the claims of entries in flight.
By Little's law a leader then does at most 512 steps in the time that one takes to come round. Each of the five needs 16,400 a second, which allows 31 ms, and a claim's commit counts too.
A cold leader's commits take 6 to 20 ms. So the load stood at the edge, and whatever slowed a commit cut the rate, while signals and pushes came as before.

A build with switches counted what the leaders did. This is one partition with 300,000 sleepers on a crowded machine, offered about 19,000 steps a second. Each row is five seconds of one run.

| the window | steps a second | a commit, ms | entries that held a claim back | requests queued | entries in flight, of 4 |
|---|---|---|---|---|---|
| as it was | 13,567 | 19.7 | 100% | 8 | 2.6 |
| none | 19,182 | 13.7 | 0% | 15 | 2.4 |
| the steps of the last 80 ms | 18,727 | 20.0 | 10% | 10 | 2.5 |
| **without entries in flight** | 18,574 | 19.2 | 33% | 18 | 2.6 |

So the leader held claims back with an empty queue. We had also suspected [paced signals](paced-signals.md), the worker's line and the connection's writer. They were left as they are, and no signal was held before the split.

## The options

These are single runs on 32 cores, in this order. The short cold run is the first 30 s of `cold.json`, stopped before its audit. The burst is `overload.json --nodes 6 --partitions 12`, whose audits passed.

| the window | cold: steps a second, and the p99 of late seconds in ms | entries that held a claim | the burst, and its episode | p99 of `charge`, s | turns run out | stolen |
|---|---|---|---|---|---|---|
| the steps of the last 60 ms and three commits | 69,000, 5,400 | 100% | 98,388, 102,635 | 1.5 | 1,596 | **12.2%, 11.7%** |
| as it was | 82,000, 101 to 192 | 19% | 113,917, 126,321 | 1.2 | 994 | 0.8%, 0.8% |
| **without entries in flight** | 82,000, 62 to 94 | 0% | 120,517, 138,073 | 3.9 | 4,285 | 0.2%, 0.1% |
| the steps of the last 120 ms and three commits | 82,000, 51 to 109 | 0% | 111,930, 127,310 | 11.1 | 6,695 | 0.2%, 0.1% |

The old rule kept its rate on that machine, with its busiest leader holding claims in 74% of its entries. The first row was spoiled, and was not repeated.

[A window that follows the rate](../alternatives/window-follows-the-rate.patch) needs a span that is fitted between two loads. It also has a cliff: once a round takes longer than the span, it shrinks to 512 just when the cluster is behind.
To leave out the entries in flight needs no constant, since they have a bound already. The window now says how much may wait for the next entry, and the time of a commit is no part of it.

Five tests in `window_test.go` expected one window, and now expect one for each of their two entries in flight, with the same slack. `TestSlowCommitsDoNotCutWhatEachEntryMayTake` fails with the old rule.

## What it gains and costs

These ran in turn on 32 cores, with one build and a switch. The bursts passed their audits.

| | old rule | new rule |
|---|---|---|
| the short cold run at 15,000 bookings a second, with 2 ms between zones: steps a second in its last 18 s | 67,000 to 81,000 | 81,000 to 93,000 |
| its p99 in the last seconds, s | 4.3, and growing | 1.7, and about steady |
| stolen | 0.2% | 1.5% |
| the burst, steps a second | 104,245, 109,520 | 106,126, 109,230 |
| its episode | 123,674, 127,707 | 120,675, 119,584 |
| backlog gone, s | 33.1, 31.5 | 33.5, 33.9 |
| p99 to reserve, s | 25.3, 25.7 | 24.9, 23.5 |
| p99 of `charge`, s | 5.7, 1.9 | 2.1, 11.4 |
| turns run out | 1,437, 1,312 | 5,340, 4,749 |
| stolen | 0.9%, 0.7% | 0.4%, 0.1% |

So the burst keeps its rate. Its episode was 4% slower here and 9% faster above. **Workers hold more runs**, so four times as many turns run out, and a step that has begun takes about twice as long.
Two more bursts of `99031eef` had no partner. One did 113,368 and was gone after 31.3 s, with 0.1% stolen. The other did 89,437 and took 37.2 s, with **4.5%**.

At the file's own rate with 2 ms between zones, both rules kept up, and **the new one had the worse p99**: 183 to 516 ms against 94 to 123, with 0.2% stolen. Those were single runs of different commits.
The new rule's came just after a large run's files were deleted, and waited more for the disk, which may be the cause.

Where the nodes alone are the limit, entries grow. Three nodes on three crowded cores took 6 s of 20,000 bookings a second, in `capacity.json`.

| | a commit in the backlog, ms | thousands of steps a second over the episode |
|---|---|---|
| old rule | 40 to 65 | 27.6, 30.5, 26.5 (**3.1%** stolen), 25.0 (**5.8%**) |
| new rule | 135 to 245 | 29.1, 27.2, 25.2 |
| new rule, but committed entries count until they are applied | 100 to 140 | 27.8, 28.4 |

The last differs too little to be worth a second condition.

## Where the time goes

This is one run of the whole `cold.json` at 4,096 MB, with `--clone-sleepers --drain 3m`, the new rule and the counters. Fifteen nodes, the workers and the harness shared 32 cores. Its audit passed, and 0.09% was stolen.

| | undisturbed | with the split | with the rebuild |
|---|---|---|---|
| steps a second, and in the slowest 10 s | 82,087, 81,227 | 82,001, 79,891 | 82,173, 81,123 |
| p99 to reserve, ms; the whole run's p50 was 38 | 139 | 381 | 164 |
| a commit's mean, and the quickest, ms | 10.0, 3.8 | 12.9, 4.3 | 10.1, 3.6 |
| the machine: in programs, in the kernel, idle, waiting for the disk | 54%, 21%, 19%, 4% | 56%, 21%, 16%, 4% | 55%, 22%, 17%, 4% |
| the busiest loop's share of its time | 87% | 88% | 88% |
| entries that held a claim back | 2% | 10% | 3% |
| reads a second on the worst loop | 3 | 3 | 18 |

- **The limit of time** is three commits in a row, for the push, the start with its claim, and the reserve. At the quickest that is 11 ms, against a p50 of 38.
- **The limit of rate** is about 94,000 steps a second: the load, divided by the busiest loop's share. The machine would allow 108,000, at 145 µs a step for the nodes, 106 for the workers and 44 for the harness.
- **What slow entries waited for**, in seconds of all of them together: applying 1,490, a core 347, reads 126, the log's disks 69, the collector 29, and the network 25.
- **The five busiest nodes** took 205 s of CPU in 30 s. On their loops, looking ahead for rows took 10 s, writing to sockets 9, and decoding 9. Beside those, fetches took 8, flushes 11, compactions 3, the log 3 and the collector 2.
- **Why the last were last:** more work on a full loop. In the worst stall, the 10 s after the split, the commits of all unsplit partitions took about 40 ms, and four fifths of the slow bookings waited in `take`. Why the others slowed too was not found.

## What stands in the way

The run meets issue 62's row for `cold.json`, and misses the limits of `cold-62k.json`, which are 100 and 300 ms. A loop that is 87% busy has a queue at every hiccup, and applying is seven tenths of the slow entries' wait.
A loop's profile is flat. Executing is under half of it, and only the look ahead, at under a tenth, is a cost of being cold. The split partition's halves, with half of the load each, committed in 6 ms.
So the next gain is a cheaper warm step, or sockets and decoding off the loop, or more partitions.

**Far over its capacity, a cold cluster still gets slower.** One run at 18,000 bookings a second, for 60 s with a split, passed its audit and did 43,759 steps a second. It lost **11.9%** to the host, and was not repeated, nor run with the old rule.
A step cost the nodes 317 µs in place of 145. The leaders had all four entries in flight, at 300 to 450 ms each, so the window was not the bound. The worst loop read 63 rows a second.
The longest gap was 6 s, and 151 entries waited a mean of 1.5 s for reads. So [the stall of a partition that is far behind](behind.md#a-cold-partition-that-is-far-behind) is still open. The file's own load no longer gets there.
