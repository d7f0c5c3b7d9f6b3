# What workers and the harness cost

At 80,000 steps a second the machine was nearly full, and workers took 66 to 80 µs a step against an aim of 40. Every core
that they give back shortens the nodes' waits. **The aim was not shown at low latency.** Most of what was won came from two
settings of Go's runtime, and little from our code.

Unless it says otherwise, a figure is from one worker at 4,000 bookings a second, which is a worker's share of the peak,
against one node with two partitions in memory, for 6 s. This machine has no instruction counters. None of it was
measured at the full rate.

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

## What is left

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
