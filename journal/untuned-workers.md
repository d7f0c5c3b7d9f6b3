# A worker that nobody has tuned

**The problem.** The benchmark's workers used to have a heap ballast and few threads. [Plain ones](benchmark.md#workers-are-plain) have a small heap and see 32 cores,
and a step cost them 2.5 times the CPU. The SDK may not change the runtime's settings, nor hold memory only to slow the collector. What is left is to allocate less, and to wake fewer threads.

**The result.** A booking allocates a third less, the collector runs a little over half as often, and a worker's step costs about 7% less CPU. That is far from what tuning gave.
Most of that gain came from having few threads, and we found no way to get it from inside the SDK.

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
- **Free lists in place of `sync.Pool`.** What the pools lose at collections is about 2.5% of the bytes, and a list would need a lock that all threads share.
- **A context of our own for attempts.** It would save about 0.6 KB. But once a user wraps it in `context.WithValue`, as tracing does, each child context costs a goroutine.
- **A decoder for claims that reuses the events of a history.** That is about 7% of the bytes, and would have to follow every change of four nested messages by hand.

## What is left

Of 16 KB, about 6.5 are the booking's own and those of `net/http`. Decoding activations is 3, and a run, its transactions and its contexts are most of the rest. Half of a collection, or more, goes into scanning about 1,600 stacks, of which
two thirds belong to `net/http`'s connections. A user who wants a cheaper worker can still set `GOMAXPROCS` near the cores that it really uses.
