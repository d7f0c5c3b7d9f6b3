# The long workloads at format 8

Each file ran once at full size, with 2d1c23e6 on 32 EPYC cores. Nothing was repeated. Only four of the nine runs wrote their result, since we had set the time-outs too tightly.
For the others we have samples of the progress lines, which describe single seconds and are not the benchmark's figures.
Four runs lost a sixth of the machine or more to its host, so they neither meet a target nor show what a quiet machine would do.

| run | stolen, % | took, s | audit | steps a second | to reserve: p50, ms | p99, ms | nodes' µs a step |
|---|---|---|---|---|---|---|---|
| `zones.json` | 0.1 | 618 | ok | 81,074 | 23 | 57 | 151 |
| `sprint.json --nodes 6 --partitions 6 --rate 26000` | 0.3 | 58 | ok | 129,559 | 56 | 181 | 92 |
| `zone-loss.json --nodes 6 --partitions 10 --secure`, by phase | 1.0 | 226 | ok | 82,900; 64,800; 80,400 | | 1,400; 31,000; 78,000 | 164; 216; 179 |
| `sprint.json --nodes 15 --partitions 40` | 17 | 54 | ok | 71,258 | 610 | 15,598 | 186 |
| `day.json --nodes 3 --partitions 5` | 0.7 | stopped at 640 | the last six checks passed; the rest were not kept | | | | |
| `cold.json --nodes 3 --partitions 5` | under 0.1 | stopped at 860 | cut off | | | | |
| `failover.json` | 19.5 | stopped at 330 | cut off | | | | |
| `storm.json` | 17 | stopped at about 210 | not reached | | | | |
| `sprint.json --nodes 3 --partitions 100` | 26 | stopped at 85 | not reached | | | | |

`wave.json` and `brownout.json` did not run.

## On a quiet machine

**`zones.json`** kept its rate with 2.09 million bookings in flight, but was not healthy: besides the 57 ms to reserve, the slowest kind of step had a p99 of 61 ms.
The wake lag's p99 was 33 ms, the generator's 1.2 ms, and the longest gap 78 ms. Workers took 100 µs a step. A node held at most 1,112 MB of memory and 1,966 MB of disk, and 1,154 bytes were stored for a booking.
While it filled, the p99 to reserve was 36 ms. Of 182,875 entries, 20,732 were slow for apply, 10,492 for a follower's disk and 8,647 for the network, at 12 to 14 ms each.
The time-out's signal came at 610 s, and the run still wrote its result.

**`day.json`** kept its rate for all eight minutes, and the samples show no rise of latency. It was killed after it had printed its audit and before it wrote its result, so the phases' p99, CPU and stored bytes are lost.
At about second 210 the nodes used 10.2 cores, and each at most 1,429 MB of memory and 6,803 MB of disk.

| second | 50 | 103 | 157 | 264 | 318 | 371 | 425 | 479 |
|---|---|---|---|---|---|---|---|---|
| steps | 78,246 | 80,889 | 81,114 | 81,517 | 81,771 | 81,903 | 82,104 | 80,715 |
| p50, ms | 58 | 29 | 16 | 15 | 15 | 17 | 18 | 14 |
| p99, ms | 159 | 128 | 33 | 35 | 28 | 36 | 36 | 26 |

**`cold.json`** fell behind before any fault. It did 43,000 steps in second 1, 38,000 with a p99 of 4.5 s in second 10, and 18,000 in second 250. The nodes used 16.2 cores, and each at most 988 MB.
Compactions took 23% of their CPU, fetching reads 21%, and apply 18%. It did not drain, and the audit was cut off, so it has no verdict.

**`zone-loss.json`** offers 100,000 steps a second. It was behind before its first fault, and never healthy. The gaps were 3.0 s for the pause and 0.96 s for the kill. A node held 870 to 2,353 MB.

**`sprint.json` on six nodes** had a flat profile, and its slow entries were mostly due to apply.

## On a busy host

We have no profiles of these.

**`failover.json`** kept its rate at seconds 55, 82 and 110, with a p99 of 106, 444 and 143 ms. It was behind at second 137, after all leaders had lost power at 130, and did not recover while bookings arrived.
It did 56,000 steps then, 33,000 in second 195 and 43,000 in second 226, and the p99 reached 107 s. It drained at second 289. We do not know when the time was stolen, so a fault in the recovery is not ruled out.

**`storm.json`** had a p99 of 36 ms at second 59, before the first wave, and 228 ms at second 80. The nodes were started again at 130. At second 161 it did 71,000 steps with a p99 of 11.9 s, and 628,000 bookings were in flight.
At second 195, when it was stopped, 35,000 were left. The times in which the waves drained are lost.

**`sprint.json` with 100 partitions on 3 nodes** was behind by second 4. The sampled seconds had 10,000 to 35,000 steps, and the p99 was 68 s at second 75. At about second 20 the nodes used 10.4 cores, and each at most 1,759 MB.

**`sprint.json` with 40 partitions on 15 nodes** had a longest gap of 2.6 s. Workers took 124 µs a step, and a node held at most 615 MB.
Nearly all of its 52,352 entries were slow: 20,851 for a follower's disk, 15,105 for the scheduler, 8,183 for the leader's disk and 4,118 for the collector, but only 11 for apply.

## Next time

Allow `day.json` and `zones.json` 900 s each. Their last timers are due at second 520, and we guessed wrongly that two more minutes, or one and a half, would do for the start, the audit and the end.
