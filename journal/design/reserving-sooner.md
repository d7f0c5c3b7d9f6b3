# Reserving sooner, and reusing rows

`peak.json` had a time to reserve p99 of 16.2 ms, against an aim of 15, and took 0.147 s of node CPU for 1,000 steps. This pass took
about a millisecond off the median and 2 to 3% off the CPU. **The gain at the p99 is within the noise**, and the whole file was not run for it.

A passing patch stamped one booking in four at each hop, and switched between designs every second or two *within* a run, so that all met the same
host. Such figures are medians over those phases, with waits cut to seconds. They may miss costs that come later, such as a collection's. Four variants that were by
accident the same had p99s of 39.6 to 46.3 ms and CPU of 0.166 to 0.170 on a crowded EPYC, so that is the noise there. Times are in ms.

## Where the time goes

Means on the Xeon, before any change:

| | to the leader | queued | commit | apply | to the worker | its read | to the leader | queued | commit | apply | to the worker |
|---|---|---|---|---|---|---|---|---|---|---|---|
| all | 0.96 | 1.51 | 0.76 | 0.79 | 0.71 | 0.89 | 0.67 | 1.72 | 0.76 | 0.81 | 0.49 |
| from p98 to p99.5 | 2.12 | 2.09 | 1.19 | 1.14 | 1.30 | 1.84 | 1.11 | 2.16 | 1.20 | 1.04 | 1.25 |

From the entry that starts a run until its reservation reaches the leader is 3.8 ms, and entries are 3 apart. So most reservations miss one entry, and slow ones two.
Twice on the way they wait for the worker's connection to gather. No one hop makes the tail.

## Kept: a step's read and its swap are sent ahead

[Direct links](direct-links.md) have since made this needless. They had a buffer of their own. Runs come to a worker in batches from one partition, so such a write wakes one leader. The
worker's other calls pay for it, by gathering for 1.5 ms and not 0.6. Transactions outside steps are sent as before, unless they have a turn: they need not come in batches.

| Xeon; a row's variants are from one run | p50 | p99 | node CPU |
|---|---|---|---|
| as it was; the read flushes the connection; the swap too | 9.7; 9.5; 8.9 | 16.1; 15.8; 15.0 | 0.133; 0.141; 0.142 |
| as it was; both flush; a buffer of their own; **that with 1.5 ms** | 10.7; 9.3; 9.7; 9.2 | 15.9; 15.0; 17.5; 15.7 | 0.148; 0.146; 0.146; 0.141 |
| with the store's changes: without; **with**; with 2.2 ms | 10.3; 8.6; 8.4 | 15.3; 15.2; 14.4 | 0.134; 0.132; 0.134 |

`announce` pays about 0.6 ms at its p99.

## Kept: two changes to the store

**Replaced rows give their memory to new ones** (`store/spares.go`). Rows were a quarter of all bytes allocated. We had turned this down twice, since it ends the rule that a value
stays valid. But the rule can stay the default: `Get` marks its row, which is then never reused. Only runs and jobs are loaded otherwise, and only within an entry.
In the views' tests and the simulator the store wipes each row that it frees, so that a late use shows.

**A scan that goes on where the last one stopped does not seek.** The agenda sought in every entry, through all of level 0, for 1.2% of the nodes' CPU.

| node CPU, within one run | neither | reuse | both |
|---|---|---|---|
| one partition, 8 EPYC cores | 0.106 | 0.099 | 0.097 |
| EPYC, crowded | 0.177 | | 0.171 |
| Xeon, with waits too short for the seek to matter | 0.135 | | 0.134 |

## Whole runs

On the EPYC at 80,000 steps a second, in turn, with phases of 5 and 10 s and waits of up to 3.5 s. The host was crowded in the third round's last three. Every audit passed.

| | p50 | p99 | node CPU |
|---|---|---|---|
| `1527c2c` | 18.8, 15.0, 14.6 | 44.5, 30.0, 28.2 | 0.176, 0.159, 0.155 |
| the store's changes | 15.9, 15.0, 15.2 | 30.1, 28.7, 29.6 | 0.160, 0.155, 0.152 |
| **and sending ahead** | 15.8, 13.9, 15.5 | 34.3, 27.5, 32.1 | 0.163, 0.152, 0.156 |
| and followers that yield | 14.8, 13.8, 20.6 | 31.7, 27.0, 47.6 | 0.165, 0.161, 0.161 |

On 8 EPYC cores with 3 nodes and 2 partitions, the new code still had the yields in all but the last row:

| | p50 before | after | p99 before | after | CPU before | after |
|---|---|---|---|---|---|---|
| a busy key, 2,500 bookings a second | 7.5, 13.7, 6.8 | 6.2, 6.8, 7.2 | 17, 43, 14 | 9, 13, 18 | 0.183, 0.188, 0.168 | 0.144, 0.176, 0.172 |
| 10 kB a booking, 800 a second | 2.9, 3.2, 2.9 | 2.5, 2.9, 2.6 | 6.3, 8.0, 8.6 | 59, 7.7, 6.6 | 0.72, 0.74, 0.70 | 0.69, 0.70, 0.67 |
| 100 a second | 2.0, 1.9, 2.7 | 2.4, 2.0, 2.5 | 3.7, 4.4, 5.8 | 4.5, 4.6, 6.8 | 2.04, 1.89, 2.42 | 2.30, 2.09, 2.38 |
| the same, as kept | 2.5, 3.0, 1.9, 3.2 | 15.1, 2.6, 4.2, 2.8 | 6.3, 9.3, 4.0, 7.9 | 53, 4.8, 32, 5.2 | 2.34, 2.64, 1.94, 2.65 | 2.99, 2.47, 2.88, 2.69 |

We do not know the cause of the 59. Before the last row, a message that was sent ahead waited for company on a quiet connection too. That row has two bad runs, so
old and new were then run five times *at the same moment* on the Xeon, which was busy. The p50 was 2.74 to 2.99 before and 2.77 to 3.02 after, and the p99 4.4 to 4.8 for both. So we blame the host.

## Tried and dropped

| idea | result |
|---|---|
| **A follower yields its core** between the entries that it applies (`47b3a1d`). On the EPYC, threads waited for a core for 10 s in each second | Within runs, the p99 fell from 35.3 to 32.1 there, and from 24.3 to 22.5 on a crowded Xeon. With all the other changes, four longer pairs had 28.5, 42.5, 27.5 and 25.7 against 36.9, 30.1, 31.1 and 28.3. But it costs 2 to 6% of CPU, of which there is none to spare. Beside six spinning processes on 8 cores, the p50 was 17, 23 and 16 against 15, 18 and 16 |
| Yielding more often, and in flushes too | a p99 of 30.6 and 34.8, against that 32.1 |
| The leader holds an entry until the runs that it has just handed out are back, for up to 4.5 or 6 ms | p50 of 8.6 and 8.7 against 9.7, but p99 of 17.7 and 17.4 against 17.5. We had expected 1.5 ms |
| Entries 2, 2.4 or 3.6 ms apart, with swaps sent early | p99 of 16.4 against 15.2, for 10% more CPU; 17.4 and 16.9 against 15.0 |
| Other clients gather for 300 µs | p99 of 15.4 against 15.2, for 5% more CPU |
| Pinning each process to one or two cores | 8% less CPU, and a p99 of 32 against 16 |

Not built: a claim that brings the values of keys. A fifth of the bookings want a busy key and must read anyway, so nearly every batch would still make the trip.
It was [built later](prefetching.md), with the turn.

## What had crept in

Checking a command's format takes 0.7% of the nodes' CPU. Nothing else from tokens, limits, metrics or listing stood out in the profile. We did not profile the older code beside it.
