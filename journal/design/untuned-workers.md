# A worker that nobody has tuned

**The problem.** The benchmark's workers used to have a heap ballast and few threads. [Plain ones](benchmark.md#workers-are-plain) have a small heap and see 32 cores,
and a step cost them 2.5 times the CPU. The SDK may not change the runtime's settings, nor hold memory only to slow the collector. What is left is to allocate less, and to wake fewer threads. (The rule against holding memory was [later withdrawn](headroom.md).)

**The result.** A booking allocates a third less, the collector runs a little over half as often, and a worker's step costs about 7% less CPU. That is far from what tuning gave.
Most of that gain came from having few threads, and we found no way to get it from inside the SDK. [The last section](#the-whole-peak-on-32-cores) has later figures, from the whole peak.

Unless it says otherwise, a figure is from one worker at 4,000 bookings a second, which is its share of the peak, with the peak's gateway and with waits cut to 3 s at most.
It ran for 12 s against one node with two partitions in memory, on a shared machine with 32 cores. Variants ran side by side, so compare only within a table.

## What there was to gain

One run each, before any change but the JSON package:

| the worker's settings | µs a step | p99 to reserve, ms |
|---|---|---|
| Go's defaults | 93 | 10.6 |
| `GOGC=250` | 83 | 10.6 |
| `GOGC=2000` | 83 | 10.1 |
| `GOMAXPROCS=3` | 63 | 15.1 |

We had guessed that the collector was most of the cost. It is about a tenth, and threads are a third. The profile is flat: the scheduler had 16%, marking 16%, system calls 11% and allocation 10%.
The rest seems to be slow because each piece of work finds a core with cold caches. Decoding an order takes 2 µs in a loop on an EPYC, and took about 8 in this worker. These machines have no counters of cache misses, so that is an inference.

## Kept

| change | what it had cost a booking |
|---|---|
| A step comes from a pool, with room for its first command and its first reply (`worker/reuse.go`) | about 5 KB |
| A command's id lies in the driver's pooled call, and `Tx.run` makes no command that a step would throw away | about 1 KB |
| The driver borrows what it reads, and copies each reply into its call's buffer, in place of a new copy of each batch | 1.5 KB |
| Plain values stay off the heap in the codec, a transaction's first read needs no map, and a call is sent without a slice | 16 objects |
| A run's stack is grown without clearing 8 KiB | not measured alone |
| JSON goes through the second version of Go's package | decoding an order took 3.6 to 4.1 µs and 11 objects, and takes 1.9 to 2.4 and 3 |

All but the last, on top of `23ab96e`, in four pairs of runs:

| | KB a booking | objects | collections a second | µs a step | p99, ms | p99.9 |
|---|---|---|---|---|---|---|
| before | 24.8 | 237 | 7.4 to 8.4 | 87, 96, 93, 100 | 17.5, 11.2, 12.0, 10.4 | 23.7, 14.8, 16.9, 12.7 |
| after | 16.7 | 186 | 4.2 to 4.4 | 81, 89, 87, 91 | 14.7, 10.6, 11.8, 10.1 | 18.6, 13.7, 16.2, 12.5 |

On a virtual machine with 8 cores, three nodes and `GOMAXPROCS=32`, six runs each in turn, the gain was within the noise: 75 to 85 µs before, and 77 to 81 after. The nodes' cost moved
with the machine, and the median of worker over nodes went from 0.78 to 0.75. The p99 was 22 to 60 ms before, and 26 to 70 after.

**What may be used again.** Only memory that the user's code cannot reach. A goroutine that has outlived its step can still hold a `Run`, a `Tx` or a context, and must get an error from it, and not another run's data.
So those are allocated each time, and a step gives its caller a copy of its outcome. For the same reason we do not decode replies in place: a run's id or a failure's message would point into a buffer.

`TestARunAllocatesLittle` and `TestAPushAllocatesLittle` bound the SDK's part, and list the lines that allocate. The first counts a push, a signal and four steps. It went from 234 objects and 19.2 KB to 157 and 11.4,
with prefetched keys arriving in between. A plain client had less to lose: a push went from 18 objects and 976 bytes to 13 and 805.

## Lost: runs as coroutines

`6dc4c78` resumes runs one after another on one goroutine, with `iter.Pull`, so that a batch of answers wakes one thread and finds its caches warm. A run hands the queue on before it blocks. It is only a trial, with
guarded adds in place of reads, and `4e124d0` removes it.

| | goroutines | coroutines |
|---|---|---|
| µs a step, 32 cores | 77, 85 | 78, 86 |
| µs a step, 8 cores, in turn | 56, 59, 60 | 62, 76, 53 |
| the same, over the nodes' cost | 0.63, 0.66, 0.64 | 0.68, 0.73, 0.69 |

In one pair of profiles the runs' own code took 18% less, but the scheduler took the same and the collector more. A run that leaves by `Goexit` takes the resuming goroutine along, and each outside call needs a goroutine anyway.
A finished version would also need a watchdog for user code that blocks.

## Not built

- **Goroutines that are kept for the next run.** Half of a booking's activations leave by `Goexit`, and growing stacks is under 2% of the profile.
- **A context of our own for attempts.** It would save about 0.6 KB. But once a user wraps it in `context.WithValue`, as tracing does, each child context costs a goroutine.
- **A decoder for claims that reuses the events of a history.** That is about 7% of the bytes, and would have to follow every change of four nested messages by hand.

## What is left

Of 16 KB, about 6.5 are the booking's own and those of `net/http`. Decoding activations is 3, and a run, its transactions and its contexts are most of the rest. Half of a collection, or more, goes into scanning about 1,600 stacks, of which
two thirds belong to `net/http`'s connections. A user who wants a cheaper worker can still set `GOMAXPROCS` near the cores that it really uses.

## The whole peak on 32 cores

These figures are from `sprint.json` with other lengths, on a virtual machine with 32 EPYC cores: 15 nodes, 4 plain workers, the generator and the gateway. A passing patch
switched between variants every 600 ms within runs of 36 s, so compare only with the first row. Each figure is one run. Times are to reserve, in ms.

| the workers | p50 | p99 | their cores | their voluntary context switches, thousands a second |
|---|---|---|---|---|
| plain | 17.6, 16.0 | 57, 45 | 9.2, 9.3 | 50, 50 |
| with `GOGC=1000` for those 600 ms | 14.2, 12.1 | 38, 28 | 8.2, 7.9 | 48, 51 |
| with 4 threads | 13.4, 12.3 | 38, 56 | 6.5, 6.7 | 29, 32 |
| each answer's goroutine wakes the next, and each claimed run starts the next | 21.9, 19.1 | 56, 48 | 9.6, 9.8 | 72, 74 |

**Threads are most of the extra CPU, but collections are the tail.** We had guessed that the tail was a lack of cores, but those processes leave about 9 idle. A worker has about 10 MB live and collects about 15 times a second.
`GODEBUG=gctrace=1` shows 3 to 7 ms for the first pause of most cycles, and 3 to 15 for marking. We infer that the runtime's threads wait in the kernel's run queues meanwhile.
In single whole runs, p50 and p99 were 27 and 79 for the second baseline, 18 and 52 for plain workers, and 11 and 39 with `GOGC=400`. So that is the setting to try first.

**Kept: free lists for steps and calls** (`internal/base/freelist`). We had passed them over, since the pools seemed to lose little. But they lose it at every collection. A list keeps at most 512 values, which also count as live memory,
and part of the gain comes from that. The p99 did not move.

| `sync.Pool`, then the lists | collections in 6 s | µs a step | p99 |
|---|---|---|---|
| the peak, four workers together | 413, 190 | 116, 103 | 60, 61 |
| 8 cores with `GOMAXPROCS=32`, one worker at 3,200 bookings a second | 150, 109 | 96, 89 | 13, 15 |
| the same again | 151, 84 | 103, 99 | 27, 18 |
| and again, when the nodes too cost 117 and then 143 | 155, 78 | 76, 91 | 9, 12 |

In another pair at the peak the host was so crowded that both runs fell behind by seconds, the one with the lists by more.

| also tried | result |
|---|---|
| The coroutines of `6dc4c78`, one run each, on a crowded host | 99 µs a step against 112 for its parent, with a p99 of 387 against 94. That run was also profiled, so this decides nothing |
| `gatherTotal` of 162 ms | 0 to 4% less node CPU, and mostly a lower p99: 41, 40, 40, 55 against 43, 47, 43, 51, and 48 against 58 in zones. But at a fifth of the load, on the same cores, p50 went from 6.8 to 10.3 |
| An interval of twice the queueing delay, up to 3 or 5 ms | nothing at a fifth of the load. At the peak the host was crowded, and p99 went from 141 to 171 and 88. It is worth another look |
| No socket writes on the leader's loop | p99 39 against 43, and 49 against 51 |
| Workers gather their calls for 1.5 ms | 2% less of their CPU, and a p99 of 48 against 43 |
| 6 or 8 threads for a node | p99 50 against 43, and 40 against 51 |
| Far workers park one more claim; near ones park no more | p99 44 and 47, against 43 |

The host matters more than any of these. While it withheld 2 to 3 of the cores, the p99 of plain workers was 141 to 179.
