# Where a request waits, and what a cycle costs

At 80,000 steps a second, time to reserve had a p99 of 22 ms on `sprint.json` and of 73 to 82 on `peak.json`, and more than half
of the nodes' CPU was not `Apply`. [batching.md](batching.md) had guessed at the parts of a cycle. Here they were measured.

Unless it says otherwise, a figure is from one run of 15 nodes on the Xeon, on `sprint.json` cut to 4 s and then 6 or 8.

## The timeline

A passing patch wrote a time stamp to shared memory at each hop, in every process, for one call in 32 and for every entry.
A booking waits for two commands and a read. In µs, at `2d69213`:

| hop | a command: p50 | mean in the slowest 1% | a read: p50 | mean in the slowest 1% |
|---|---|---|---|---|
| client to gateway | 237 | 1,183 | 268 | 1,632 |
| gateway to leader | 101 | 1,053 | 108 | 741 |
| to the loop | 49 | 1,085 | 40 | 1,329 |
| queued for an entry | 1,671 | 2,850 | | |
| commit and apply, or the answer | 1,896 | 3,387 | 36 | 404 |
| leader to gateway | 252 | 1,334 | 90 | 1,325 |
| gateway to the caller | 223 | 628 | 196 | 1,039 |
| **in all** | 4,664 | 11,524 | 1,106 | 6,473 |

| a cycle | p50 | mean in the slowest 1% |
|---|---|---|
| from the proposal until the faster follower's write runs | 135 | 360 |
| its write and sync | 391 | 916 |
| until the leader applies | 128 | 1,131 |
| apply | 786 | 1,804 |
| answers, and the delay before the next entry | 516 | 1,019 |

The rows that join hops are sums of their medians. In one second the machine made about 2,200 entries, 244,000 wake-ups, 195,000
writes, 313,000 reads, 199,000 polls and 148,000 futex calls. That is over 100 wake-ups for an entry, and Raft needs
few of them: most are calls on their way in, a few at a time.

Of the nodes' CPU, `Apply` was 40%, sockets 14%, Go's scheduler with its polls and wake-ups 12%, the gateway's own code 6%,
log writes 4%, decoding 3% and `sysmon` 3%.

## Kept

**The next entry is committed while the last is applied** (`ac7d61d`; `afc19bd` is the last without). A cycle was a commit plus
an apply, so it grew as F / (1 - u), and at peak the slowest commands had spent 85 of their 113 ms queued or in their own cycle.
Now a busy leader proposes by the clock, with up to four entries in flight, and serves its queue before it applies. These runs
allowed three; those on the EPYC are of `peak.json` cut to 25 and 15 s, with waits of up to 22 s:

| time to reserve p50, p99 in ms | one in flight | overlapped |
|---|---|---|
| EPYC, peak | 40, 179; 33, 141; 31, 90 | 31, 74; 30, 72; 31, 75 |
| Xeon, 120,000 steps a second | 20, 41 | 16, 31 |

The EPYC runs also differ in threads and huge pages. Overlap costs no CPU, and does nothing while a cycle is shorter than the delay.

**A follower applies once in a tick**, some seven entries in a run, and looks at its inbox between them. A read that waits for an
index, or a log with nothing uncommitted in it, has it apply at once. Node CPU for 1,000 steps fell from 0.164 and 0.166 s to 0.158
and 0.157, with a p99 of 12.4 and 13.6 ms against 14.1 and 14.4. That was before the two exceptions were added. A stale read may now be
a tick older than it was.

**A link's reader takes the loop's turn itself** if nobody else has it (`loop.bring`). Posting woke a second thread only to queue a
command. CPU fell by 1.5 to 1.8% in three pairs of runs, and p99 went from 15.5, 15.3 and 19.3 ms to 12.4, 13.6 and 19.7. Messages from peers
still go to the loop's own goroutine: they lead to long applies, and the thread that read them is the one that polls the network.

**The gateway allocates nothing for a call.** Those allocations were under 2% of the profile. The change was not measured alone.

## Where that left us

At `5e2ab57`, which also has a cheaper `Apply`, cheaper clients and new admission. Every audit passed.

| steps a second | time to reserve p50 | p99 | node CPU-s for 1,000 steps |
|---|---|---|---|
| 490 | 2.2 | 3.5 | 3.4 |
| 80,000 | 10.0; 9.0; 9.9; 9.2 | 174; 16.8; 17.0; 16.6 | 0.144; 0.152; 0.155; 0.154 |
| 120,000 | 11.5 | 22 | 0.115 |
| 160,000 | 15.3 | 31 | 0.094 |

The run with 174 ms came straight after builds. Their files may still have been on the way to the disk, which we did not confirm;
the other three followed a `sync`. A build from a quarter of an hour earlier had 7.7 and 7.9, with 13.5 and 14.1, after a longer warm-up. We have not found
the reason for that difference.

## Tried and dropped

| idea | result |
|---|---|
| 4 or 6 threads for a node, not 3 | EPYC at peak: p99 of 72 and 75 ms against 74, for 2 and 5% more CPU |
| 2 threads | 2% less CPU at 120,000 steps a second, and a p99 of 35 ms against 20 |
| short scheduler slices (`sched_setattr`), so that a woken thread need not wait behind an apply | p99 of 22 to 24 ms with 0.1 ms and 18 with 0.5, against 20; on the EPYC, 65 against 48 |
| a profile-guided build | nothing that showed: on a crowded EPYC, CPU was 0.142 and 0.159 against 0.145 and 0.156 |
| huge pages, touched ahead of the heap ([apply-cost.md](apply-cost.md)) | after 13 s of warm-up, CPU was 0.147 and 0.135 against 0.143 and 0.147, for 100 MB more. First touches took a tenth of the CPU in a profile of a growing heap, so a long run may yet gain |

Not built, since the timeline gave them little to win: one system call for a log write in place of two (the disk still gets
a write and a flush), and followers that write on the reading goroutine (41 µs at the median). Applying on the leader before the commit would
save about 0.7 ms a command, but needs a way to undo whole entries.

## Wrong guesses

The fixed cost of a cycle was thought to be 2.6 ms. A commit takes 0.65, and much of the rest was the delay that we had put there. We also expected
the collector and flushes to make the tail at peak. Commands that met a collection were slower, but were only 3% of all, and
the p99 of those that met nothing at all was nearly that of the whole. On the EPYC each hop between processes has a p99 of 4 to 10 ms, which is the wait for a core.

## Later: the last seventh of the CPU

The whole of `peak.json` then had a p99 of 18.6 ms, but cost 0.172 s of node CPU for 1,000 steps. So four ideas that had shown nothing on
a crowded host, or in runs of a few seconds, were tried again on the quiet Xeon. The file was `peak.json` cut to 12 and 8 s, with waits of 3 to 9 s. Each
figure is one run.

| | node CPU-s for 1,000 steps | time to reserve p50 | p99 | node MB |
|---|---|---|---|---|
| as it was (the first run, and the eleventh) | 0.170, 0.165 | 11.0, 10.0 | 21.5, 17.9 | 340 |
| huge pages | 0.162 | 9.7 | 16.8 | 461 |
| clients gather for 400 µs, not 200 | 0.160 | 10.6 | 19.2 | 348 |
| a profile-guided build | 0.168 | 10.6 | 19.6 | 332 |
| 500 µs of timer slack for `sysmon` | 0.168 | 11.1 | 21.6 | 358 |
| huge pages, the profile and the slack | 0.152 | 8.5 | 19.8 | 450 |
| huge pages, the profile and 400 µs: without the slack, and with it | 0.153, 0.150 | 9.5, 9.3 | 16.5, 16.1 | 440 |
| the same with 700 µs | 0.147, 0.145 | 10.4, 10.4 | 19.2, 16.1 | 450 |
| **huge pages and 600 µs** | 0.145, 0.142, 0.148 | 9.7, 9.0, 10.2 | 15.1, 14.5, 20.4 | 450 |
| that with the profile, in turn with it | 0.143, 0.144, 0.148 | 9.2, 9.6, 9.9 | 15.4, 15.7, 17.8 | 440 |

Huge pages and the longer gathering stay. A command waits up to 3 ms for its entry anyway, so a client that sends a third as often
costs it little, and every write that is saved would have woken a gateway and up to five leaders. An earlier try at this found
nothing, when the loops were the bottleneck. The profile gains nothing. The slack can be set without a privilege, through
`syscall.AllThreadsSyscall`, and it about halved `sysmon`'s time on followers. But that is 2% in all, for a trick that needs a dozen idle threads.

## Later still: wake-ups, and what the tail is made of

The whole of `peak.json` cost 0.155 s. Go's profiler does not see inside the kernel, so we looked with `perf`, on the quiet Xeon and on `peak.json`
cut to 8 and 7 s, with waits of 2 to 6 s. That is too short for compactions. Each figure is one run, and every audit passed.

**18% of the nodes' CPU was where the kernel releases a lock with interrupts off, mostly after waking another thread.** For 1,700 entries a second
they made 100,000 writes, 175,000 reads and 92,000 futex calls. Followers' `sysmon` threads woke 2,300 times a second, and were an eighth of a follower.

| kept | why it was waste |
|---|---|
| A read that can wait is confirmed by a busy leader's next entry (`partition/piggyback.go`) | 100 readers of streams kept rounds of heartbeats going, which cost about as much as the appends. Such a read now waits for an entry even if it has data |
| A busy leader answers relay batches every 20 ms | each answer woke a gateway and a loop, only to tidy an outbox |
| The thread that wrote the log takes the next turn | it woke another, and went to sleep |
| A busy node naps in the kernel (`collector/vigil.go`), on one more processor | `sysmon` sleeps when all processors are idle, and a system call wakes it to poll every 20 µs. It now backs off to 10 ms. So it also takes that long to free a processor that is held by a system call, as it already did in leaders |
| A new segment of the log is zeroed 64 KiB at a time, not 256 | while one node did that, for 25 ms, every node's log writes took 2 ms |

The first three took CPU from 0.149 to 0.141, and the naps to 0.134. All five, in turn with their parent `77066f5`:

| | node CPU-s for 1,000 steps | time to reserve p50 | p99 | log writes over 1.5 ms, in 7 s |
|---|---|---|---|---|
| before | 0.147, 0.145, 0.150 | 9.9, 9.9, 10.2 | 16.4, 17.0, 24.8 | not counted, 505, 842 |
| after | 0.127, 0.134, 0.132 | 8.2, 9.2, 9.2 | 13.4, 14.9, 14.9 | 91, 210, 93 |

The first run after also had the gentler writing that is in the next table.

We feared that a slow `sysmon` would hurt a node with more replicas than processors. With 12 partitions on 3 nodes and 1,000 bookings a second, on 8 EPYC cores, the p99 fell
from 81, 68 and 68 ms to 65, 49 and 53. But CPU **rose**, from 0.86, 0.85 and 0.85 to 0.93, 0.93 and 0.95, probably because a quicker cycle makes more entries.

| tried and dropped | result |
|---|---|
| entries 2, 2.4 or 2.5 ms apart | 0.146, 0.141 and 0.135 against 0.134, 0.134 and 0.127 at 3 ms. The p99 was 14.3, 14.3 and 13.2, against 13.4 to 17.0: perhaps a millisecond, for 5 to 9% |
| 5 processors for a node | 0.136 and a p99 of 16.0, against 0.134 and 17.0 |
| clients gather for 300 µs, at 2.4 ms | 0.146 against 0.141, for 0.8 ms at the median and 0.3 at the p99 |
| rests while zeroing a segment, and starting the write of each 128 KiB of a table at once | 106 slow log writes against 125 |
| a radix sort in the flush | 0.84 s against 1.24, of 26 in `BenchmarkPeak`: too little for 50 lines |
| touching a row's slot early, hashing the digest from the caller's bytes, and a plain loop for the slot's checksum | 66.6 against 66.0 µs a booking, in four pairs that each shared a core |
| three threads for a worker, or the nodes' collector in it | the same p99. The collector was tried only on a crowded EPYC |

Not built: a poller of our own in place of Go's, which might save a tenth but needs a second path for TLS; gateways that hold commands until the leader's
next entry, for about 3%; and reusing the memory of replaced rows, for about 3%, which would end the rule that a value stays valid. Fewer rows were not tried: all
writes to the store are 9% of the CPU. We see no way to 0.08 at this rate while every booking is applied three times and every call takes two hops.

**The tail.** A passing patch had every process note its collections, flushes and slow writes, and we matched those with the slowest 1.5% of the bookings.
Busy keys are not among the causes: the ten busiest trucks have 6% of all bookings, and 5 to 8% of the slowest. With two threads to a worker:

| a booking met | share of all | share of the slowest |
|---|---|---|
| a worker's collection | 1 to 2% | 18 to 38% |
| a leader's log write of over 1.5 ms, before the smaller steps | 3 to 6% | 16 to 59% |
| the same, after | 1 to 2% | 2 to 17% |
| a leader's collection | 1% | 3 to 9% |

A worker's collection takes 10 to 13 ms, and two thirds of its marking is done in assists, by the runs themselves. A far goal did not change that, probably because
each new goroutine starts without credit. Without the bookings that met one, the p99 of the last two runs would be 0.7 and 1.2 ms lower. More memory for workers would make them rarer.

**One stray second was caught**, in the run with 24.8 ms. Log writes of many nodes hung for up to 37 ms and ended together, while the generator ran late and applies were slow.
So that one was the whole machine's. Its host seems to lend memory lazily: the first touch of fresh huge pages mostly took 6 ms, and up to 150 for a flush's batch, against 0.2 ms
a page in a separate test. We have not shown that this is the cause, nor seen one of the stalls of over 100 ms.
