# Bookings on the new engine

The old side is `3eb67e4f` under the same harness, in turn with the new, on 32 EPYC cores. Every run that ended passed its audit. CPU is in µs a step, and times are in ms.

## `sprint.json`

| new commit | side | p50 to reserve | p99 | nodes | workers | stolen, % | healthy |
|---|---|---|---|---|---|---|---|
| `5a8c281b` | old | 12, 16, 16 | 33, 45, 49 | 148, 146, 143 | 110, 113, 110 | 0.2, 0.8, 0.8 | none |
| | new | 10, 12, 12 | 20, 28, 23 | 102, 110, 111 | 97, 104, 104 | 0.1, 2.0, 1.2 | two |
| `d41a0350`, on another machine, with profiles | old | 34, 20, 20 | 128, 54, 55 | 143, 143, 145 | 114, 113, 115 | 3.8, 0.5, 1.0 | none |
| | new | 12, 12, 12 | 26, 27, 26 | 111, 113, 110 | 96, 98, 96 | 0.2, 0.2, 0.3 | all |

Two more rounds lost 28 to 49% of the machine to its host. At `c72cb60f`, with the engine half built, both sides fell behind, with a p99 of 5 to 36 s.
At `5a8c281b`, the old had 14,680, 10,158 and 5,177, and the new 4,293, 594 and 211. With TLS and zones, the old then had 8,454, 2,818 and 7,373, and the new
864 and 240. Its third run was cut off by a time limit.

## Single runs at `826f5927`

| workload | side | steps a second | p50 | p99 | nodes | workers | stolen, % | healthy |
|---|---|---|---|---|---|---|---|---|
| `sprint.json --secure`, 2 ms between zones, syncs of 1 ms | old | 79,832 | 37 | 94 | 151 | 115 | 0.4 | no |
| | new | 79,815 | 21 | 36 | 128 | 100 | 0.2 | no |
| `hot.json` | old | 41,391 | 11 | 25 | 261 | 168 | 2.9 | no |
| | new | 41,383 | 11 | 28 | 182 | 134 | 0.1 | yes |
| `peak.json` | new | 81,176 | 12 | 29 | 134 | 99 | 0.0 | no |
| `sprint.json --rate 24000 --nodes 3` | new | 119,767 | 49 | 141 | 95 | 82 | 0.7 | no |
| `sprint.json --rate 14000 --nodes 3 --partitions 1` | new | 50,222 | 7,242 | 10,355 | 100 | 75 | 0.0 | no |

In `peak.json`, the second leg's p99 was 29.6 ms, where 25 is healthy. In the new `hot.json`, the generator was 13 ms late at its p99, against 2 in the old. The cause was not found.
The lone partition was offered 70,000 steps a second, and its loop was full.

## In turn with DBOS

These ran three times in turn on 32 EPYC cores, which lost under 0.1% to their host. Every audit passed. The second row is of a profile-guided build.

| | steps a second | time to reserve: p50, ms | p99, ms | CPU for a step: servers, µs | workers, µs |
|---|---|---|---|---|---|
| `sprint.json`, healthy each time | 79,800 | 12, 12, 12 | 26, 25, 26 | 110, 104, 104 | 94, 93, 93 |
| with `--rate 26000`, never healthy | 129,800 | 46, 34, 44 | 139, 90, 131 | 89, 84, 85 | 77, 78, 79 |
| DBOS | 5,960 | 44, 44, 44 | 74, 78, 77 | 2,077, 2,059, 2,053 | 1,075, 1,046, 1,049 |

## Hot keys, scarce trucks and payloads

Each file ran three times at full size, in turn with 3eb67e4f, and every audit passed. A star marks a run that lost 13 to 16% of the machine to its host, and was not repeated. The others lost under 2%.

| | p99 to reserve, ms: old | new | nodes' µs a step: old | new | workers': old | new |
|---|---|---|---|---|---|---|
| `hot.json` | 256\*, 22, 16 | 22, 20, 22 | 239\*, 249, 239 | 165, 174, 169 | 161\*, 164, 156 | 121, 128, 125 |
| `scarce.json` | 64\*, 16, 16 | 19, 20, 18 | 303\*, 307, 283 | 198, 210, 203 | 171\*, 172, 158 | 124, 133, 128 |
| `payloads.json` | 30, 31, 30 | 30, 34, 34 | 799, 793, 783 | 744, 772, 764 | 269, 274, 269 | 248, 261, 257 |

So the first two take 30% less CPU, and pay about a millisecond at the median, and two or three at the p99. Neither side was healthy with `payloads.json`.
`day.json` was cut off by our time limit after 390 s, and has no figures.
