# Bookings at format 9

The release of format 5 (3eb67e4f, built by `tools/baseline`) and format 9 ran in turn on 32 EPYC cores. Unless a row says otherwise, 15 nodes held 5 partitions.
Every run is here. Those that lost over 3% of the machine to its host cannot be compared. Latencies are the time to reserve, and CPU is for a step.

## First machine

Every audit passed. *Zones* stands for `--secure --network '{"zone_round_trip_ms":2,"sync_ms":1}'`.

| workload | commit | round | healthy | steps a second | p50, ms | p99, ms | longest gap, ms | nodes, µs | workers, µs | a node's memory, MB | stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `sprint.json` | 3eb67e4f | 1 | no | 79,803 | 21.2 | 67.1 | 153 | 144 | 114 | 440 | 1.8 |
| | 3eb67e4f | 2 | no | 79,785 | 17.0 | 44.5 | 145 | 143 | 114 | 424 | 0.6 |
| | 3eb67e4f | 3 | no | 79,804 | 15.3 | 37.4 | 229 | 144 | 114 | 436 | 0.1 |
| | a9bdd7b5 | 1 | yes | 79,820 | 11.9 | 25.1 | 30 | 105 | 95 | 408 | 0.1 |
| | a9bdd7b5 | 2 | yes | 79,809 | 12.4 | 27.0 | 144 | 110 | 99 | 410 | 0.2 |
| | a9bdd7b5 | 3 | no | 80,135 | 199 | 2,114 | 810 | 118 | 101 | 473 | 18.2 |
| `sprint.json`, zones | 3eb67e4f | 1 | no | 79,804 | 30.7 | 62.0 | 110 | 150 | 113 | 431 | 0.4 |
| | 3eb67e4f | 2 | no | 79,822 | 29.7 | 62.0 | 191 | 151 | 113 | 458 | 0.1 |
| | 3eb67e4f | 3 | no | 73,705 | 971 | 5,308 | 514 | 144 | 124 | 493 | 20.9 |
| | a9bdd7b5 | 1 | no | 79,806 | 20.4 | 34.0 | 46 | 124 | 97 | 421 | 0.2 |
| | a9bdd7b5 | 2 | no | 79,804 | 20.5 | 34.0 | 29 | 124 | 97 | 420 | 0.1 |
| | a9bdd7b5 | 3 | no | 79,886 | 40.2 | 88.1 | 87 | 130 | 102 | 437 | 11.5 |
| `hot.json` | a9bdd7b5 | 2 | yes | 41,385 | 10.0 | 20.2 | 26 | 174 | 127 | 418 | 0.1 |
| | a9bdd7b5 | 3 | yes | 41,389 | 11.1 | 25.7 | 52 | 186 | 137 | 405 | 0.5 |
| `failover.json` | a9bdd7b5 | 1 | no | 81,197 | 17.5 | 69.1 | 887 | 157 | 100 | 1,074 | 0.1 |
| `zone-loss.json --nodes 6 --partitions 10 --secure` | a9bdd7b5 | 2 | no | 101,426 | 53.8 | 287 | 898 | 124 | 85 | 2,136 | 0.0 |
| `sprint.json --nodes 3 --partitions 100` | a9bdd7b5 | 3 | no | 79,741 | 53.0 | 212 | 265 | 200 | 91 | 1,471 | 0.0 |

DBOS Go 1.9.0, on PostgreSQL 15 with two standbys, was offered 6,000 steps a second in each round.

| round | steps a second | p50, ms | p99, ms | servers, µs | workers, µs | stolen, % |
|---|---|---|---|---|---|---|
| 1 | 5,970 | 29.9 | 58.4 | 1,920 | 1,026 | 0.3 |
| 2 | 5,972 | 30.5 | 65.1 | 1,940 | 1,078 | 0.1 |
| 3 | 5,340 | 1,377 | 2,694 | 1,776 | 845 | 22.6 |

### Faults

Both files kept their rate, but **no second after the first fault was healthy, so neither has a time to health**. They were not healthy before it either.
In the warm-up of `failover.json` the p99 was 29.7 ms, and 30.1 ms for the slowest kind of step. In the phase before the faults of `zone-loss.json` it was 133 ms.

| file | fault | gap, ms | p99 in the outage, ms | gap at the return, ms | p99 after the return, ms | caught up after, s |
|---|---|---|---|---|---|---|
| `failover.json` | a leader is killed | 59 | 53 | 119 | 74 | 11.6 |
| | a leader is paused | 887 | 578 | 56 | 52 | 3.4 |
| | a leader is cut off | 702 | 479 | 46 | 56 | 4 |
| | a worker is killed | 38 | 44 | 55 | 58 | |
| | all leaders lose power | 120 | 50 | 74 | 81 | 9 |
| | a follower is wiped | 38 | 38 | 55 | 45 | 13 |
| `zone-loss.json` | a zone is paused | 898 | 391 | 409 | 342 | 16.5 |
| | a zone is killed | 220 | 96 | 335 | 268 | 31, which was after the last booking |

## Second machine

**`cold.json` failed its audit.** The other audits passed. There was no time for `zones.json`, for `hot.json` on the old release, or for a third quiet run of its sprint in zones.

| workload | commit | healthy | steps a second | p50, ms | p99, ms | longest gap, ms | nodes, µs | workers, µs | a node's memory, MB | stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak.json` | bad6b6be | no | 81,175 | 12.5 | 26.5 | 59 | 135 | 100 | 1,118 | 0.0 |
| | 3eb67e4f | no | 66,948 | 13,631 | 64,750 | 2,583 | 198 | 114 | 1,108 | 19.1 |
| `cold.json --nodes 3 --partitions 5` | bad6b6be | audit failed | | | | | | | | under 0.1 |
| `storm.json` | bad6b6be | no | 39,115 | 31.0 | 24,379 | 22,308 | 202 | 100 | 945 | 12.4 |
| `failover.json` | 3eb67e4f | no | 81,188 | 36.4 | 167 | 1,095 | 161 | 112 | 1,000 | 0.3 |
| `sprint.json` | bad6b6be | yes | 79,822 | 12.4 | 26.0 | 31 | 109 | 99 | 415 | 0.1 |
| `sprint.json`, zones | bad6b6be | no | 79,815 | 20.1 | 33.5 | 28 | 123 | 98 | 419 | 0.1 |

**`peak.json`** had 2.09 million bookings in flight. It missed health only by its slowest kind of step, whose p99 was 28.2 ms against 25. A node held at most 1,933 MB of disk, and 1,155 bytes were stored for a booking.

**`cold.json`** ended by itself after 858 s. The audit counted 1,053,255 cases against "each job became exactly one booking". The three that it named were unfinished, with no leg reserved.
That fits a backlog that never drained, as [at format 8](workloads-at-format-8.md), but this run does not show that the bookings were only late.
The result had no phases, on which our script for printing it failed, so we have none of its seconds and do not know when it fell behind. We have no profile.

**`storm.json`** lost 2.4% of the machine in the phase before its outage, and 20.7% from then on. The nodes caught up 9 s after they were started, and none of the 39 s that were left was healthy.
The first wave is slower than the 7.2 and 8.4 s that older code took on a Xeon. We do not know whether the stolen time fell within it, and the old release did not run beside it.

| wave | due at, s | drained after, s | longest gap, ms | p99 meanwhile, ms | unhealthy seconds |
|---|---|---|---|---|---|
| 507,495 timers | 60 | 20.9 | 1,778 | 60 | 20 of 21 |
| 500,000 leases | 120, in the outage | 64.8 | 676 | 23,593 | all |
| 610,672 timers | 120, in the outage | 63.0 | 676 | 23,593 | all |
| 430,961 timers | 180 | 21.6 | 676 | no bookings arrived | all |

**`failover.json` on the old release** had no healthy second after its first fault either.

| fault | gap, ms | p99 in the outage, ms | gap at the return, ms | p99 after the return, ms | caught up after, s |
|---|---|---|---|---|---|
| a leader is killed | 146 | 98 | 120 | 128 | 16.1 |
| a leader is paused | 1,095 | 1,130 | 170 | 152 | 5.6 |
| a leader is cut off | 736 | 618 | 166 | 91 | 5.2 |
| a worker is killed | 692 | 122 | 86 | 95 | |
| all leaders lose power | 186 | 119 | 645 | 204 | 17.6 |
| a follower is wiped | 82 | 87 | 258 | 137 | 39.2 |

## Third machine: two shortened files

Each ran once, with 9af7f862 as the new side, and passed its audit.

`storm.json` was cut to its first 90 s, without faults or held leases. Its wave of 507,495 timers drained in 22.8 s on the old release, and in 21.0 s on the new. The p99 to reserve meanwhile was 1,892 and 59 ms.
They lost 6.5 and 3.9% of the machine to its host, and were not repeated. So the slow wave is not shown to be a regression.

`cold.json` was cut to three million sleepers and 20 s of load, without faults. It did 54,791 steps a second, its p99 rose steadily to 13 s, and it had drained by second 36. It lost 0.25% to its host.
So falling behind lost nothing there. That says nothing of the full file's split and wiped disk.
