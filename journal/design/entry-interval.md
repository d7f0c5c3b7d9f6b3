# A shorter interval between entries

A busy leader made an entry [every 3 ms](batching.md), and a reservation waits for two. With [direct links](../../ARCHITECTURE.md#one-write-from-the-socket-to-the-reply) and
keys that come with the claim, those waits were the largest part that was ours to choose. The aim was to shorten them at no more CPU. **They are shorter, and it does cost CPU.**

All figures are from one virtual machine with 8 EPYC cores: 3 nodes, 1 partition, 2 workers and a fifth of the peak, with waits cut to seconds. "Zones" adds TLS and
the network of `zones.json`. Times are in ms. The host was sometimes quiet and sometimes crowded, which alone doubled a p50 and moved CPU by a fifth. So a passing
patch switched between designs every 300 ms *within* a run of 30 s. Rows of one table can be compared. A p99 there rests on few stalls, and CPU is uncertain by about 5%.

## What an entry costs

| a quiet host | entries a second | time to reserve p50 | p90 | p99 | cores: nodes | workers |
|---|---|---|---|---|---|---|
| every 3 ms (as in `23ab96e`) | 306 | 8.6 | 12.7 | 16.0 | 2.01 | 1.26 |
| **`gatherTotal` of 36 ms** | 636 | 5.7 | 8.1 | 13.1 | 2.27 | 1.33 |
| 18 ms (`d214e32`) | 872 | 4.9 | 8.1 | 12.9 | 2.35 | 1.42 |
| 9 ms | 1,100 | 4.7 | 8.0 | 12.4 | 2.55 | 1.43 |

So the first doubling has nearly all of the gain, for a tenth more CPU. Each further entry costs about 0.9 ms of CPU in nodes and workers together.
We looked for that with `perf`, at 333 and at 1,596 entries a second. What grew, in percent of the machine, was socket writes by 2.0, log writes by 1.6 and starting
their goroutines by 0.4. All of those are mostly in the kernel, where the log's part is mostly the exits to the hypervisor. Raft's `Step` and `Ready` grew by 0.35, and allocation by 0.3.
We had expected to win the cost back from rows and allocations, and there is too little there.

## The rule

This now holds only for ripe entries. The others have [a budget](beat.md).

`partition/pace.go` takes the longest of three times, between 0.5 and 3 ms.

- **36 ms divided by an entry's requests.** That is 1.4 ms at a partition's share of the peak, and the old 3 ms below 4,000 requests a second. So many small partitions cost what they did.
- **A third of the quickest commits.** In zones, with a divisor of 6 in place of 3 on the average commit, entries only queued behind the followers' writes:
  the wait for an entry fell from 0.79 to 0.49, and the commit rose from 5.06 to 5.57.
- **The queueing delay**, by which the average entry is slower than the quickest. One measure thus stands for a full loop, crowded cores and slow disks, and needs no message and no look at the machine.
  `d214e32` had a third of the average time in its place, which reaches 3 ms only when entries take 9. On a quiet host the two cannot be told apart. On a crowded one, a rule that gave 731 entries a second
  had the same p50 as one with 1,016, and a lower p90, so we took the one that backs off sooner.

Up to 16 entries are in flight, so that the pace holds over a long distance. A leader whose loop is behind, or whose queueing delay has reached 3 ms, keeps to 4 as before.

## Answers after each entry

Entries are now often committed together, and a leader used to apply for up to 5 ms before it answered for any. We built two cures.

| time to reserve p99 | as it was | a turn of the loop for each entry (`48cff1b`) | **answers after each entry, in one turn** |
|---|---|---|---|
| quiet | 12.2 | 10.5 | 8.5 |
| quiet, zones | 19.7 | 19.0 | 19.6 |
| crowded, 4,400 bookings a second | 64 | 54 | 49 |
| crowded, zones, 4,000 | 81 | 69 | 83 |

The noise is as large as the difference between them. With a turn for each entry, a loop whose turns are long with reads applies one entry for each that it proposes, and would
never work off a backlog. That decided it.

## Whole runs

In turn, 9 s each, on a crowded host, with the first of those cures. The last two columns differ only in the interval and that cure. Every audit passed.

| | the second baseline | all else up to `ed89015`, at 3 ms | with this work |
|---|---|---|---|
| p50 | 13.8, 14.7, 13.8 | 13.5, 12.4, 12.5 | 12.4, 6.1, 10.2 |
| p99 | 28, 31, 146 | 34, 37, 22 | 29, 21, 21 |
| CPU-s for 1,000 steps, nodes and workers | 0.261, 0.253, 0.262 | 0.250, 0.230, 0.241 | 0.242, 0.222, 0.251 |
| zones: p50 | 29.1, 27.9, 25.7 | 20.4, 20.0, 18.1 | 18.9, 17.9, 16.1 |
| zones: p99 | 54, 46, 44 | 40, 42, 36 | 35, 33, 33 |
| zones: CPU | 0.281, 0.269, 0.273 | 0.245, 0.238, 0.227 | 0.263, 0.262, 0.257 |
| 12 partitions, 1,000 bookings a second: p99 | | 35, 42 | 38, 36 |
| the same: CPU | | 1.09, 1.15 | 1.11, 1.13 |

## Tried in a passing patch, and dropped

| idea | result |
|---|---|
| Log writes that overlap. The patch let only the added millisecond of each sync overlap, which is the most that there is to win | in zones, a p50 of 15.0 against 15.5. Recovery tells a torn write from damage by the rule that one write follows the sync of the last, and that is worth more. With syncs of 20 ms it would save half a sync for each commit |
| A leader that writes its own log only every 2.5 ms | 6% less node CPU, but a commit then needs both followers: a p99 of 18 against 12 |
| A peer's reader takes the loop's turn itself | commits were 0.03 to 0.05 quicker on a quiet host, and 0.2 to 0.3 slower on a crowded one |
| Followers do not apply while their write runs | commits 0.1 quicker, and 0.4 slower in zones |
| Followers apply each entry in the gap after their write | commits 0.1 quicker, for 8% more node CPU |
| The courier sends before the entry's answers | with two partitions, `announce` had a p50 of 4.26 against 4.27. The shorter interval had taken it there from 6.2 |

Nothing was taken off the loop. Sending answers was 2 to 5% of a leader's time, and applying 39%. Where the loop is full, only a cheaper apply helps.
