# What workers and the harness cost

At 80,000 steps a second the machine was nearly full, and workers took 66 to 80 µs a step against an aim of 40. Every core
that they give back shortens the nodes' waits. They now take 49 µs at that rate, and 33 to 42 at 130,000 to 160,000 steps a
second, where batches are larger. **So the aim is missed at 80,000.** The last section has the work that was done at the full rate.

Before that section, a figure is from one worker at 4,000 bookings a second, which is a worker's share of the peak,
against one node with two partitions in memory, for 6 s. This machine has no instruction counters.

## The same code costs twice as much on an idle machine

| worker, µs a step | load of 200 to 300; time to reserve p50 of 50 ms to 3 s | nearly idle; p50 of 2 to 7 ms |
|---|---|---|
| before: 32 threads, Go's own pace of collection | 69 | 155 |
| ballast, 4 threads | | 85 |
| ballast, 3 threads | | 77 to 102 |
| ballast, 2 threads | 41 to 55 | 68 to 76 |

Single figures are single runs, and the ranges include the variant that yields, below. With a backlog, batches are large
and no thread sleeps. Without one, nearly every answer wakes a thread. The gateway's work never changes, and it took 0.17
to 0.33 of a core in the first case and 0.39 to 0.61 in the second. So compare only runs that were made side by side.

## Kept

- **Few threads, and 256 MiB of ballast**, in the benchmark's parts only. Marking and assists were 18% of the first profile.
  Two threads are cheapest, but were three quarters busy on the idle machine, so a worker gets three. The p99 did not tell
  them apart: 7.6 ms with two, 7.4 with three, 10.2 with four, and 16.9 before, in one run each.
- **No reflection for `struct{}` and `int64`.** JSON was 3 to 5% of the profile, and its deep calls also grew stacks. The
  stored bytes are the same. A number with a plus sign or leading zeros is now read, where JSON refused it.
- **The generator sleeps on a timerfd.** In `select(2)` it kept its thread, so each request had to wake another. Side by side
  with two threads: 0.41 and 0.43 of a core, against 0.55 and 0.53.
- **`keelson bench` uses two threads for each connection.** One process reaches about 300,000 puts a second either way:

  | threads | puts a second, in two runs | client µs a put |
  |---|---|---|
  | 32 | 319,000; 235,000 | 22; 20 |
  | **8** | 336,000; 267,000 | 17; 17 |
  | 6 | 265,000; 310,000 | 16; 16 |
  | 4 | 246,000; 277,000 | 15; 13 |

## Built, measured and dropped

A new mechanism had to save 3%.

| idea | result |
|---|---|
| Grow each run's stack once, at its start | growth fell from 4.5% to 1.9% on the idle machine, and rose from 1.8% to 3.3% on the busy one |
| Give an attempt its timer only when somebody waits on its context | saved about 2.5%: the hint read waits on it anyway |
| A connection's writer yields before its first write, so that one batch of answers leads to one write | a fifth to two thirds fewer writes in the generator; side by side, the same CPU (1.52 and 1.34 cores against 1.51 and 1.37) |

We had guessed that the driver's 21% was stack growth. Growth was 5% in all, and the rest is spread thin over
channels, locks, decoding and checks. Checking and sizing a command is 3%, of which the second sizing is a small part.

Two ideas were not built. Decoding replies in place would let one slow run pin a whole batch of up to 256 KiB. Remembering
a key's last value, to skip the hint read, fails whenever another worker wrote last, and a failure costs a commit.

## What was left

A booking is about 190 allocations and 16 KB. This is the worker on the idle machine with two threads; the shares overlap.

| | share |
|---|---|
| system calls, of all kinds | 30% |
| the driver's commands and reads, decoding included | 20% |
| the HTTP call to the gateway | 13% |
| the scheduler | 10% |
| Go's monitor thread, which polls many thousands of times a second while a process makes short system calls | 9% |
| allocation | 9% |
| growing stacks | 5% |
| walking the stack at each live step, to see whether it is in a panic | 4% |

## At the full rate

These are from 32 Xeon cores with 15 nodes and four workers, on `sprint.json` with its phases cut to 11 or 13 s in all. Every audit
passed. Workers, generator and gateway from before and after ran in turn, against the same nodes, at 80,000 steps a second:

| | worker, µs a step | generator, gateway and benchmark | time to reserve p50 | p99 |
|---|---|---|---|---|
| before, `bea9bc5` | 64.3, 64.3 | 24.9, 24.9 | 7.8, 7.5 | 14.0, 13.1 |
| after, `97972e2` | 48.9, 48.4 | 20.9, 20.9 | 7.1, 7.1 | 12.5, 15.0 |

No one change was large, so the rule of 3% had been the wrong rule. We took them together, with two that it had dropped:

| change | what it had cost the worker |
|---|---|
| Threads follow the load, from two up, where a worker always had three | 60 µs with three, 54 with two |
| The search for a panic follows frame pointers, in assembly for amd64 ([since taken out](../bugs/G10-a-crash-when-c-had-called.md)) | 4 to 5% |
| A run's stack is grown once, at its start | 5%, and now under 2 |
| An attempt gets its timer only when it is needed, and a call's watch has no context of its own | about 3% |
| A nap is one system call on a pooled timer. It was three, and the making and closing of the timer | 3% |
| [The last call and the end are one command](commands-per-booking.md) | less than the noise |

**A stack that only just fitted.** That growth was to 8 KiB. When tokens, limits and traces had made a few frames larger, a booking's read
no longer fitted, every run copied its stack at its deepest, and a worker cost 5 to 6% more. Any user's deeper code had been paying that all along.
With 16 KiB, growth fell from 9.3% of the profile to 1.6% (one run each, 20,000 steps a second). Goroutines cannot be kept for the next run, since a run leaves by `Goexit`.

**When to take another thread.** With one more at 60% busy, workers hovered between two and three at 80,000 steps a second, and took
55 µs. At 75%, the p99 of `charge` was 27 ms in one of four runs at 130,000, and 38 ms in one of two at 160,000, against 14 to 19 ms
in four runs at 60%. We blame the gateway's single thread. So it uses 60% and the others 75%; that mixture has not been run at this size.
Another of those runs at 130,000 had a time to reserve p99 of 930 ms. Its pushes were slow too, and we did not find the cause.

### Where the slowest reservations spend their time

Means in ms, over the slowest 1% of the bookings in each run. Pushing and reserving are nearly all spent at the nodes.

| steps a second | whole | generator's lag | push | from its answer to the worker's | until the step's last attempt starts | reserve |
|---|---|---|---|---|---|---|
| 80,000 | 15.4, 17.5 | 0.3, 0.1 | 5.7, 8.8 | 1.0, 0.2 | 0.1, 0.0 | 8.2, 8.3 |
| 160,000 | 40.7, 40.7 | 0.4, 0.3 | 14.7, 13.9 | 2.6, 3.6 | 0.7, 0.7 | 22.4, 22.2 |
| 80,000 of `peak.json`, its waits cut to a twentieth | 24.5 | 0.2 | 5.4 | 5.8 | 0.1 | 13.0 |

The fifth column holds any wait for a parked claim, for credit, or for the worker's own threads. Over all bookings at 80,000 it is 0.2
to 0.3 ms, so a job and its claim nearly always share an entry. We have not explained the 5.8 ms in the last row.

### Tried and dropped

| idea | result, in single runs |
|---|---|
| The worker's HTTP calls bypass Go's scheduler, as Keelson's own connection does | 49 and 51 µs against 54. No user's HTTP client does this, so it would only flatter the figure |
| The generator sends every 400 µs, not every 100 | a tenth of a core, for 0.16 ms on the mean reservation |
| One thread each for the generator and the gateway | half a core, but the generator's lag was 4 ms in the slowest 1% |
| One thread for a worker, on 8 EPYC cores | 36 and 44 µs against 44 to 48, with a p99 of 23 and 32 ms against 14 to 23 |

Before the search for a panic was changed, a third of a worker on two threads was system calls, and the scheduler with its wake-ups 16%.
The HTTP call was 11%, and allocation 9%. These overlap. Fewer wake-ups would need larger batches, and those cost latency.
