# The plain cost of a step

**The problem.** In the burst of `overload.json` on 32 cores, a step costs the nodes 150 µs, the Go workers 97 and the harness 49. The machine is full, and the target needs 220 in all.

**The result. The target is missed.** At full size the changes below took 4 µs off a steady step, nearly all of it the harness's, and about 24 off a step in a short burst, where 75 were needed.
Their shares in small profiles add up to 8, so a part of the 24 may be the host's doing.
No single item in any process is over a few µs, and three changes that would have helped all code at once gained nothing or little.

## How it was measured

Everything ran on three cores of a virtual EPYC whose load was 50 to 100, with three nodes and one worker, from `7c44a32b`. Every audit passed.
*Steady* is `sprint.json` at 1,700 to 2,000 bookings a second on one partition, which makes about as many entries a second as a partition does at full size. So the cost of an entry counts about twice.
*Burst* is 10 s of 6,000 bookings a second on two partitions, with rows. The host took up to 6%.

The machine has no counters of instructions. Whole runs of one build differ by 20%, and two followers of one leader by 4% over 18 s.
So a change's gain is that of its own functions in `perf record -e cpu-clock -g`, in two runs of each build. System calls and switches are from tracepoints.

## Where it goes

One steady run at 8,500 steps a second, in µs a step. The counts are from another, at 8,900, and the objects from `TestABookingAllocatesLittle`.

| | all | in the kernel | system calls | context switches | objects, bytes |
|---|---|---|---|---|---|
| three nodes | 120 | 38 | 2.5 | 1.0 | 38, 14,000 |
| the worker | 88 | 21 | 2.5 | 0.75 | 35, 3,500 |
| the generator | 36 | 15 | 1.9 | 0.64 | |
| the gateway | 18 | 11 | 1.4 | 0.46 | |
| the benchmark's own process | 6 | 3 | 0.2 | 0.1 | |

- **The worker** has about 21 in `net/http`, which is the booking's own, and 7 in the scheduler. Go's monitor thread and writes to nodes have 4 each, and JSON 3.4. Decoding claims, `Goexit` and stacks have about 2 each. The check for values read in part does not show.
- **The nodes** have about 14 in the log's writes and syncs, 10 in the scheduler, 8 in sockets and 3 in the monitor thread. A third is applying entries and taking rows, which came on since the cores were full. In a profile with every replica executing, no function of ours had over 1.3 by itself.
- **The code runs cold.** Hundreds of functions take 0.2 to 0.4 µs each, though they do little. We infer misses of the instruction cache and of the predictors, since each wake-up runs a long path for a few steps.

**The roofline.** The kernel's 88 µs are for 8.5 calls and 3 switches, so each of those costs 7 or 8 µs here. What a step cannot avoid, at full size and with an entry every 3 ms:

| | calls and switches | µs |
|---|---|---|
| a fifth of a charge: a write, two reads and a switch at each end, and the ledger | 1.8 | 10 |
| a 48th of an entry: three syncs, four messages, and a write and a read each way for six clients | 1.1 | 8 |
| `net/http` and the gateway's server, outside the kernel | | 17 |
| the views, on three replicas with warm caches | | 3 |

That is about 40 µs before the SDK and the generator do anything, and is an estimate. The distance to it is spread over the whole path.

## What each change gains

| change | where | before | after |
|---|---|---|---|
| A connection's writer lets the senders that wait for its processor go first | steady: the worker's writes to nodes in a second, with 3 and 32 Ps | 5,500 and 4,000 | 1,600 and 1,750 |
| | steady: the generator's | 3,200 | 2,000 |
| | burst: µs in the generator's writes | 4.3, 4.5 | 2.2, 1.7 |
| | burst: µs in the worker's | 1.5, 0.6 | 0.6, 0.5 |
| A request's JSON is respelled with a quicker check and fewer passes | steady, three replicas, µs | 4.4, 4.2 | 2.9, 3.1 |
| A flush's sort fetches keys ahead | burst: its time over that of writing the flush's rows | 0.57, 0.58 | 0.37, 0.38, which is about 1 µs less |
| A node reads only the cores' lines of `/proc/stat` | µs and KB for a reading, five times a second | 250, 62 | 45, 4 |
| An observer is given the input unread if there is no codec | steady, µs | 0.39, 0.44 | 0.07, 0.13 |
| The generator's senders grow their stacks once | burst, µs | 2.0, 0.6 | 0.3, 0.2 |
| Skewed draws begin near their rank, and are the same | steady, µs | 1.2, 1.2 | 0.7, 0.7 |
| Observations are packed, and not reflected on | steady, µs in all processes | 1.6, 1.5 | 1.0, 1.0 |

**The writer.** Go runs a new goroutine ahead of all that wait. So after a batch of answers, each run's next command started a writer that ran at once, found one message, and took the connection for quiet.
[An earlier try](direct-links.md) yielded too, and raised the p99. This one yields only to its own processor's queue, which wakes no thread, and the messages that it has waited for start no nap. A connection that has been quiet for 10 ms does not yield, so a renewal does not wait behind code that computes.

Eight pairs ran side by side with and without it, at 700 and 1,000 bookings a second. The worker's CPU was lower in seven, by a median of 1.7%, and the harness's in seven, by 2%. The nodes' was higher in six, by a median of 0.9%.
The p50 to reserve was lower in six and the p99 in four, but those cores were full. In two pairs in turn it was higher: 12.5 and 25.6 ms against 10.0 and 16.5.

## At full size

`5b758c1e` with and without all of these changes, in turn on a quiet machine of 32 cores. Every audit passed. `sprint.json` was cut to 7 and 13 s, and `overload.json`, with `--nodes 6 --partitions 12`, to 5, 5 and 2 s.
CPU is in µs a step for the nodes + the workers + the harness, and times are in ms. The first run was spoiled by the host, and there was no time to repeat it.

| | steady: CPU | p50 | p99 | p99 of the generator's lag | stolen | burst: CPU | steps/s | stolen |
|---|---|---|---|---|---|---|---|---|
| without | 101 + 101 + 34 | 21.1 | 856 | 46 | **10.4%** | 132 + 100 + 40 | 84,061 | **13.5%** |
| with | 123 + 97 + 31 | 14.7 | 29.2 | 1.6 | 1.1% | 129 + 88 + 44 | 98,327 | 2.8% |
| without | 124 + 98 + 34 | 14.7 | 27.1 | 0.9 | 0.4% | 126 + 86 + 44 | 104,196 | 0.9% |
| with | 119 + 94 + 30 | 13.4 | 24.6 | 2.8 | 0.2% | 116 + 86 + 33 | 112,474 | 0.3% |
| without | 119 + 95 + 33 | 12.9 | 23.6 | 1.2 | 0.1% | 127 + 92 + 43 | 102,431 | 0.4% |
| with | 118 + 94 + 29 | 13.1 | 26.5 | 7.7 | 0.1% | 116 + 80 + 38 | 115,327 | 0.0% |

**The generator ran later in all three steady runs with the changes**, and the p99 to reserve may be a millisecond worse. The cause is not known.
We suspect that the cheaper generator fell below the 1.5 cores at which it took a third thread. So it now takes another at 60% busy, as the gateway does, and not at 75%. That has not been run at full size.
If the lag stays, the writer's yield is the next suspect.

## What failed

| idea | result |
|---|---|
| A profile-guided build of the node, for the fourth time | One follower ran each build, and then they changed places. Samples outside the kernel were 18,456 against 18,503, and 18,719 against 18,429. |
| The node's code in huge pages, by `MADV_COLLAPSE` | One follower was 4% cheaper than the other when it had them, and 1% cheaper when the other did. |
| The worker's and the generator's heaps in huge pages, joined and split again every 1.3 s | Medians of 78 against 80 µs, and 33 against 34. Means were 5 and 7% lower. A library should not do that to its user's process for so little, since joining pages can stall it. |
| [A caller that wakes fetches its call, step, run and stack at once](../alternatives/fetch-on-waking.patch) | The functions that follow an answer took 6.8 µs against 7.4 and 7.8, and half of that gain was the observer's. The waiting moves into the fetch. |
| [A follower fetches notes, and the rows that they replace, ahead](../alternatives/fetch-notes-ahead.patch) | 4 and 8% of taking rows, which is under 0.5 µs. |

We had guessed that the worker waited mostly for data that another core had written, and that the node waited for the addresses of its code. Neither held.

## Not built

- **A vigil in the worker**, as a node has. Go's monitor thread wakes 2,500 times a second there, for about 2 µs a step at full size. A vigil holds a processor, which a library cannot make up for.
- **Fewer measurements of fitness.** Nodes with slow entries ping each other over HTTP for 3 to 6% of their CPU in these runs. It goes by the clock, so we put it at 1 to 2 µs at full size.
- **The gateway's system calls.** It belongs to the example, which a comparison takes from each side's own tree.

The first touch of a node's growing heap took 31 µs in one burst here, and making new files for the log 5. Both end once a node has grown.

What has moved the cost by tens of µs is where threads run and how much they do at a time. [Four threads, or cores of its own](headroom.md), took a worker from 96 to 85 and 65, and [rows](rows.md) spare two replicas their work.
