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
