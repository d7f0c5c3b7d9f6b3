# Where a burst's time goes

**The problem.** The backlog of `overload.json --nodes 6 --partitions 12 --drain 5m` is gone in 0.62 of the time of `c0b31c01`, and the goal is a half. That needs about 12% less CPU for each step.

**The result. The goal is still missed, and the changes below gained nothing that shows at full size.** The nodes allocate a fifth less. A smaller worker that is behind is a tenth cheaper,
and a client with tens of thousands of callers spends much less on collecting.

## The table

This is `0e9c1ae0` on a separate machine of 32 virtual EPYC cores, with 1.5% stolen. Its audit passed. The burst lasts from second 10 to 20, and the base load goes on until 45.
`/proc` and the nodes' metrics were read each second. The last three rows are from `perf record -a -g` in the run marked * below, for the burst and for the next 22 s.

| | measured |
|---|---|
| Time from the burst's start until its backlog is gone | 42.3 s |
| The limit | 10 s, which is the burst itself. The floors are 14 µs a step for the nodes and about 40 for the workers, and the harness takes 22. At 76 µs, 32 cores do 420,000 steps a second, and 320,000 are offered |
| A step over the whole run | 205 µs: the nodes 104, the workers 79, the generator and the gateway 22. That is 2.7 times the floors |
| Half of the nodes, 90% and the last had drained, from the burst's start | 37, 42 and 42 s. A node has drained when under 1,000 jobs and runs are ready |
| Half of the partitions, 90% and the last | 38, 42 and 43 s, by when their rates of starts fell. The tail is 1 s |
| Time to reserve in the burst | 8.9 s at the p50, and 23.3 s at the p99 |
| The 32 cores, from second 10 to 50 | busy 25.0: nodes 12.5, workers 9.7, harness 2.8. Idle with a disk's request pending 2.1, otherwise idle 3.7, stolen 1.2 |
| Threads that wait for a core meanwhile | 19 of the nodes' and 36 of the workers', on average |
| What an entry waits for | It commits in 27 ms, and a sync takes 4. Of slow entries' time, 43% was put down to the scheduler, 29% to applying, 14% to the collector, 9% to disks and 3% to the network |
| Why the last were last | More work. The two last nodes had backlogs of 75,000 and 80,000, and the others of 51,000 to 57,000. All used 2.1 or 2.2 cores, and the leaders did 7,700 to 8,700 steps a second. No key held them up |
| A node's µs a step, in the burst and after it | 98 and 102: computing 62 and 67, allocating 7 and 8, collecting 8 and 8, sending 5 and 6, disk 7 and 5, the scheduler 5 and 5, the rest of the kernel 4 and 4 |
| The same by job, after the burst | executing 27, flushes with Pebble's own 20, giving and taking rows 8, decoding 3 |
| A worker's | 77 and 82: computing 45 and 49, the scheduler 9 and 10, sending 7 and 8, allocating 5 and 5, collecting 5 and 5, the rest 6 and 5. About 19 of it all is in `net/http` |

So the machine is busy, and there is no long tail. The idle cores are not for lack of work: they stayed at 3.5 to 4.5 with windows of 256, 512 and 1,024 steps, while some 55 threads waited.
We suspect the virtual machine's scheduler, and did not show that.

**Why a step is dearer when behind.** A job that waits is flushed and later deleted, with two rows that list it. And a step's round trip grows to about a stretch, so little is overwritten within one.
In a scaled run, a follower got each run's row 5.3 times, and five replies for each booking were inserted and deleted. That is 5 kB of rows for a booking, against 3.5 below capacity.

## What each change gains

A pair is two benchmarks side by side on six crowded cores. Each has three nodes, two partitions, two workers, and 6 s of 7,500 bookings a second between two times of 1,800. Every audit passed.
Runs in turn differed by a factor of two there, and the machine counts no instructions. A pair's total for the nodes still varies by 4%, so small gains are those of the functions concerned.

| change | figure | before | after |
|---|---|---|---|
| A large message gets its buffer at once, if the peer has sent one of half its size | the nodes' µs a step in receiving rows; GB allocated | 2.1; 6.9 | 1.1; 6.0 |
| A lane keeps its send buffers, and a stretch's notes reuse the memory of the last | µs in those two places; GB allocated | 1.1; 6.7 | 0.8; 6.1 |
| A worker's garbage gets more room for the stacks that must be scanned, within the same 128 MiB | the workers' seconds of CPU, in three pairs | 25.0, 25.0, 26.3 | 22.0, 22.1, 24.2 |
| Nobody waits for a free list's mutex | the generator's seconds of CPU; of waiting at mutexes, in thousands | 18.5; 74 | 13.0; 22 |

The second row has two changes, which were not timed apart. Before them, a profile of allocations had 10% in each: a full stretch is just over the 2 MiB that a connection kept.
The third can gain little at full size, where a worker allocates so fast that it has about all of the room anyway.

The last row is from single runs in turn, with 12 partitions and 3 s of 64,000 bookings a second. It came after the runs below, and **has not been run at full size**.
In two of those the generator took up to 11 cores, and the profile had 72 µs a step in its collector. In the scaled case, three quarters of that time went to shrinking stacks,
which for a goroutine in a mutex's line walks the rest of that line. Three quarters of the waiting was at the driver's list of free calls. Any Go program with that many callers could meet it.
We first suspected the harness's own mutex, which had 0.1%. The longest lines are now at the connections.

## At full size

In turn, with every audit passed. New has the first three changes, and [the window that leaves out entries in flight](window-of-steps.md), which this does not tell apart. CPU is in seconds for the whole run.

| | steps/s in the burst | over the episode | backlog gone, s | gap, ms | nodes | workers | generator | GB that the nodes allocated | stolen |
|---|---|---|---|---|---|---|---|---|---|
| `0e9c1ae0` | 112,660 | 127,158 | 31.3 | 795 | 629 | 492 | 75 | 121 | 0.40% |
| new | 107,680 | 126,798 | 31.2 | 1,353 | 629 | 493 | 74 | 97 | 0.95% |
| `0e9c1ae0` | 109,560 | 125,976 | 31.7 | 959 | 640 | 491 | 73 | 122 | 1.36% |
| new, profiled * | 116,831 | 112,429 | 36.5 | 1,330 | 643 | 489 | **239** | 102 | 0.29% |
| `0e9c1ae0` | 107,563 | 129,848 | 30.6 | 712 | 626 | 482 | 74 | 121 | 0.16% |
| new | 116,012 | 126,489 | 31.8 | 1,443 | 637 | 495 | **99** | 102 | 0.04% |

The new side's gaps are longer, and it sent 5 to 13% more rows. The capacity test was not run again.
Touching 48 GB once beforehand made a machine's first run as good as its others, where earlier first runs were far slower.

## What failed

These are single runs at full size, with phases of 3, 5 and 9 s. [The patch](../alternatives/slower-when-behind.patch) has the switches. Every audit passed.

| | steps/s over the episode | nodes' and workers' seconds of CPU | stolen |
|---|---|---|---|
| as it was, first and last | 123,943 and 125,310 | 248 + 198, and 249 + 205 | 2.40%, 0.87% |
| 12 ms between entries, while a leader has a deep backlog and no time to spare | 139,545 | 229 + 187 | 0.16% |
| that for as long as the backlog lasts, with stretches of 200 ms | 125,981 | 235 + 205 | 0.27% |
| the same, even while readers wait for turns | 125,968 | 226 + 205 | 0.96% |
| 10 ms between all entries, a window of 1,024, and 200 ms | 132,513 | 229 + 204 | 0.19% |
| a window of 256, and 200 ms | 131,353 | 240 + 197 | 1.02% |
| `GOMAXPROCS=8` for all, where nodes have 5 and workers 32 | 145,184 | 228 + 180 | 0.49% |

- **Fewer entries.** We guessed that leaders make one every 3 ms. In a backlog they make one in 7 to 12 already. Two pairs gave the nodes 4 and 5%, or under 3% of the whole.
  It also lengthens the round trip that bounds a window, and had not met `cold.json`. So one good run did not seem enough. It is the first thing to time properly.
- **Longer stretches** save a sixth of the rows. Pairs gave the nodes 5% alone, and 0 to 1% with one partition. With fewer entries too, they gave 5 and 7%, and once cost 16%, probably as followers gave up waiting.
- **Flushes of 96 MiB** changed nothing in a pair, probably since the node's budget ends them first.

## What stands in the way

The profile is flat. Outside the kernel and the runtime, no function of a node has over 2 µs by itself, and the backlog needs 25 µs less.

- The only run that reached the needed rate had other counts of processors. It did not tell the nodes' from the workers', and a library should not set its process's.
- A step that waits at the worker's pace selects on two channels that all steps share. That wait takes 3 to 4 µs at full size, and 1 or 2 on six cores. A channel of its own would do, if stopping woke the line.
- Flushes take 20 µs, and giving and taking rows 8. To write fewer rows for a waiting job needs a new format, and [to ingest a flush's files](behind.md#what-a-step-costs) a second way to write.
