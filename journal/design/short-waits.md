# Short waits: kept in memory, or replayed

A run that waits can stay in its worker, with a goroutine and a query parked at the leader. Or it can leave, and be claimed and
replayed when it wakes. Staying saves a claim on three replicas and a replay, so we expected a longer stay to pay on
`sprint.json`, where every wait is under 3 s. **It did not. Waits of up to 250 ms stay, and all others are replayed.**

## The designs

| design | commit | |
|---|---|---|
| replay | `3bee26a` | no timer or back-off stays in memory |
| **250 ms** | `7f3d463` | it stays if its timer is that near, and half of the worker's credit is free |
| long | `b903fbe` | the same with 10 s, or 30 s for `peak.json`. `MaxRuns` was raised, so that 12,000 or more could stay |
| linger | `0aab725` | the run is yielded but keeps its goroutine for 10 s, and goes on without a replay if the same worker claims it |

Linger should have come with a way to send a woken run to the worker that has it. We measured with one worker first, where that
is given. It lost even so, and the routing was not built. Nor was a stay that adapts to how soon signals come: on `sprint.json`
and `hot.json` the long stay already catches every wait, which is the most that one could do.

## The numbers

The designs ran in turn, as switches in one build near `c47bc06`, and every audit passed. CPU is in µs a step. These are from a
virtual machine with 8 EPYC cores, 3 nodes and one worker on two threads. Its host was busy, which shows most in the p99.

| | design | CPU: nodes | worker | worker's MB | time to reserve p99, ms |
|---|---|---|---|---|---|
| `sprint.json` | replay | 165, 160, 166 | 52, 51, 53 | 298 | 45, 32, 117 |
| 1 partition, 3,500 a second | 250 ms | 165, 163, 169 | 52, 53, 57 | 291 | 117, 29, 65 |
| phases of 6 and 6 s | long | 163, 165, 168 | 55, 55, 57 | 366 | 66, 76, 151 |
| | linger | 165, 158, 167 | 59, 57, 59 | 386 | 119, 87, 93 |
| `hot.json` | replay | 268, 263 | 66, 64 | 295 | 20, 26 |
| 2 partitions, 2,500 a second | 250 ms | 239, 258 | 60, 64 | 294 | 14, 19 |
| phases of 8 and 7 s | long | 258, 259 | 69, 68 | 421 | 27, 24 |
| | linger | 249, 260 | 66, 68 | 471 | 17, 45 |
| `peak.json`, its waits cut to a tenth | replay | 212, 216 | 62, 63 | 299 | 35, 22 |
| 1 partition, 2,500 a second | 250 ms | 192, 218 | 57, 63 | 297 | 16, 24 |
| 40,000 trucks, a fifth of the reads | long | 211, 201 | 68, 66 | 529 | 46, 29 |
| phases of 18 and 12 s | linger | 218, 198 | 77, 68 | 716 | 105, 18 |

On 32 Xeon cores, with 15 nodes and four workers at the files' own rates, in one run each of 13 or 15 s:

| | design | CPU: nodes | workers | time to reserve p99 | wake lag p99 |
|---|---|---|---|---|---|
| `sprint.json` | 250 ms | 178 | 54 | 17.2 | 8.5 |
| | long | 176 | 56 | 21.0 | 9.9 |
| `hot.json` | replay | 319 | 90 | 15.2 | 7.2 |
| | 250 ms | 321 | 92 | 19.6 | 10.1 |
| | long | 318 | 96 | 17.3 | 7.9 |

## Why

**Against the long stay.** The nodes saved nothing that we could see. Claims come in batches, and a parked query is a request of
its own. The worker paid more in every comparison, and needed more memory. We think that the collector's scanning of thousands of
stacks is the cause, but took no profile of it. A run that stays also waits for its worker's lease to expire if that worker dies.

**Against always replaying.** The bookings cannot tell it from 250 ms, since only the 1.5% of charges that are retried wait so
briefly. A loop can: each replay is as long as the history. One run that sleeps for 1 ms 2,000 times, on three nodes in the
test's own process, took 5.8 to 6.1 s and 5.0 s of CPU with 250 ms. Always replayed, it took 8.5 to 9.2 s, and 9.1 to 9.6 s of CPU.
