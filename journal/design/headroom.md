# Room in a busy worker's heap

**The problem.** A busy Go worker keeps a few megabytes alive and allocates 70 a second, so it collects ten times a second. Steps that meet a collection wait.
That was the largest part of the p99 to reserve. [An earlier rule](untuned-workers.md) forbade holding memory against this, and is withdrawn.

A prototype's probe, at `c0b31c01` and full size. These are means near each percentile, in ms.

| hop | idle | p50 | p99 | p99 with headroom |
|---|---|---|---|---|
| the generator | 0.2 | 0.3 | 0.3 | 0.3 |
| to the leader, and its beat | 0.5 | 5.1 | 6.5 | 8.1 |
| queued | 0.7 | 0.6 | 1.3 | 1.5 |
| commit | 1.5 | 3.2 | 4.5 | 6.3 |
| apply | 0.4 | 2.5 | 3.7 | 4.1 |
| to and in the worker | 0.7 | 2.3 | **15.1** | 6.4 |
| in all | 4.0 | 14.0 | 31.5 | 26.9 |

The floor is about 3 ms on loopback, and about 40 µs of a worker's CPU for a step.

**The choice.** A worker keeps untouched blocks alive, so that garbage has room for two seconds of allocation, and at most 128 MiB for the whole process.

- We did not raise `GOGC`. It multiplies, so a live heap that grew between two looks could take any amount. It would also hide the user's own setting.
- The prototype went by the process's allocation alone, and only the first worker kept blocks. Here a worker must be busy itself, a live heap counts as room, and workers share one bound.
- Go may make a block of pages that were in use, which would double the cost. On Linux they are handed back, and elsewhere there are half as many blocks.
- The runtime's memory stays under half of the container's limit. The last block's going starts a collection, since an idle process has none for minutes.

## Each change by itself

These are the prototypes' figures, with `sprint.json` at full size and the lost turn mended. A semicolon separates two runs.

| | p50 / p99 to reserve, ms | µs a step: nodes, workers |
|---|---|---|
| nothing else | 14.0 / 31.5; 15.7 / 38.1 | 118, 104; 123, 108 |
| **headroom** | 14.1 / 26.9; 15.2 / 30.3 | 124, 99; 124, 100 |
| a beat of 1.5 ms | 13.2 / 39.2 | 134, 109 |
| a beat of 1 ms | 14.3 / 41.5 | 138, 112 |
| headroom, and [claims that open calls](../alternatives/claim-opens-call.patch), on another machine | 12.2 / 21.9; 13.7 / 26.6 | 113, 90; 121, 96 |
| those, and [new work in an entry of its own](../alternatives/first-entry.patch) | 11.4 / 20.5; 13.4 / 28.7 | 123, 93; 126, 98 |
| in zones: nothing else; all of these, with a beat of 2 ms | 23.9 / 43.8; 20.1 / 32.1 | 135, 107; 147, 97 |

- **A shorter beat** slows commits by about as much as it saves, and costs CPU.
- **An entry for new work** buys 1 or 2 ms for up to 9% more of the nodes' CPU.
- **A claim that opens a call** took the p99 of `charge` from 32 to 27 ms, and with headroom to 19 and 22, for 1% less CPU. But it rests on a guess at the next step.
  A wrong guess and then a crash block a sound run as a mismatch. A digest of the worker's build in the opening might mend that, and was not tried.

What is built was run once each way, in one build, with `GOGC=100` to switch it off. One worker took 1,500 bookings a second on crowded cores, and the host took 22% and 16%.
From the third second of load on, it collected 10 times in 9 s without room, and 5 times in 9 s with it, of which the last gave the room back. The latencies of those runs say nothing.

## What a booking allocates

`TestABookingAllocatesLittle`, on crowded cores. The worker had 181 objects and 19,837 bytes, and has 176 and 17,848. Between runs, the read buffers alone vary by some hundred bytes.

| change | objects | bytes |
|---|---|---|
| A step has room for two commands and two replies, since a call is first opened | about 6 fewer | about 1,100 fewer |
| Replies of 8 to 256 KiB, such as full claims, borrow their buffers | | about 700 fewer |

About 7 KB are the booking's own and those of `net/http`, 3.7 are runs, transactions and attempts, which the user's code may still hold, and 3.5 are decoded activations.
To decode those without copies would pin a whole claim for each value that the code keeps, so we did not. The rest of the worker's CPU is flat. In a prototype's profile, in µs a step:

| `net/http` | codec | observer | scheduler | collector | driver and socket | steps and stacks |
|---|---|---|---|---|---|---|
| 17.6 | 3.3 | 4.1 | 14.3 | 8.5 | 21.7 | 15.3 |

There, `GOMAXPROCS=4` gave 85 µs in place of 96, and three cores of a worker's own gave 65.
