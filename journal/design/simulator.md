# The simulator

A fault test on real processes meets a few dozen faults a minute, and cannot repeat what it saw. `internal/lab/simulation` runs the real
partition, replica, view, store and log code for a whole cluster in virtual time, and one seed decides everything.

    make sim SIM_SEED=1 SIM_SEEDS=1000     # add SIM_TIGHT=1 for tiny limits
    make sim-replay SIM_SEED=654           # every fault, election, request and reply
    make mutants                           # plant bugs, and see each caught

A seed replays a run only on the same code. So a bug that a seed has found gets a test of its own.

## One run

The seed draws 2 or 3 partitions of 1, 3 or 5 replicas on up to 6 nodes, how soon state is flushed and the log cut, how busy each kind of
client is, and which faults this run has at all. Then come 30 strikes, whose effects overlap:

- **Any node, or all:** kills, power cuts, pauses and hand-overs. Some are aimed: just after an acknowledgment, at a log sync, or amid the
  files of a flush or a snapshot. Stalled, slow, full and failing disks. Cut links, one way or both; lost, repeated and late messages; dropped answers.
- **A minority only:** wiped, rewound and damaged disks, and clocks that are a second or an hour off. One fault rewinds a disk just
  when the other holders of the newest writes are down. The part passes to other nodes once the group is whole.
- **The cluster itself,** in three runs of four, often just before a strike: some or all replicas of a partition move, even in the middle of another
  move, or change in number. Nodes join, are emptied and removed, or die and are replaced. Partitions split, mostly right beside a route that is in use,
  and one fault strikes as a fork is applied. Every process hears of layouts late and by itself, some calls are routed by any earlier one, and a
  backup brings back the layout of its day. Servers start, stop and delete replicas by a node's rules.
- **Workers:** killed, frozen and cut off.

Users put, swap, delete, read and watch keys; append to and follow streams; push, pop, extend, release and ack jobs; and start, signal,
cancel, pause and terminate runs. Each run is a random plan of swaps at home and in other partitions (with turns, and attempts at the site), sent effects, calls with
retries, timers, signals, children, parallel steps, compensation and continue-as-new. From format 12 on, workers open each call before its code
starts, as the SDKs do. Some cancels are followed by a terminate within 100 ms, which left 112 compensations owed in 16 seeds.

When the faults are over, all work must end within two minutes, and the relay fall silent. Then the power of all nodes is cut, and the audit reads what is left.

| check | how |
|---|---|
| 1, durability | A new leader has applied every index that was ever answered from. Every acknowledged write is found by the audit. |
| 2, keys | Porcupine on each key's operations. A client's reads never go back. Every watch got a prefix of the key's versions. |
| 3, streams | All answers agree on each offset, pages have no gaps, and an append lands after all that were acknowledged before it. |
| 4, steps | Each execution of a step's code appends a token of its own: the recorded one is found once, and the others never. The recorded execution was the last. A result's effects can be read as soon as it is seen. A former holder is refused. |
| 5, jobs | In true time, no two holders could both count on a lease. No lease follows an ack, and every job is acknowledged. |
| 6, old disks | A replica answers only with a log at least as long as it ever answered from. Votes are judged by what they lead to: check 1, and one leader a term. |
| limits | Three runs in four have some. In true time, no more leases or runs overlap than one allows, and no more begin in any span. At the end every permit is back. |
| agreement | All digests of one index are equal. At the end each replica is read by itself, and they match. |
| the rest | No timer fires early, a kept signal wins, no request applies twice, no unexpected refusal comes, and new leaders find their outboxes empty. |

Two stories use the same cluster and audit. One cuts the power of home's leader, or the site's, after each message and each log write of a
step between partitions, with and without a conflict: 134 stages when this was written. The other is in [bugs.md](../bugs/bugs.md), with what the seeds found.

More stories line up faults under the same load and checks (`playStory`, with `-stories=N` for more seeds). They are apart from the random seeds, whose draws they leave as they were.

| story | faults |
|---|---|
| `doubt_test.go` | Kills at a fork, a member that is founded twice, a node with another history, reboots beside a dead node, and a deposed leader that meets an old disk. |
| `disks_test.go` | A kill that leaves its writes in the page cache, and then a power cut. Reads that fail once, for a while, or for good in one file, judged by a node's own code. |
| `renumber_test.go` | The real planner splits two partitions, and the real recovery has only the layout of a node that has missed that. |

After the fixes in bugs.md, 1,024 seeds passed, with 22,443 faults, 2.9 million commands and 627,215 recorded steps. They took 36 minutes
of CPU, in 7 minutes on 7 cores of a very busy machine. Another 800 passed with tiny limits. The planted bugs take 7 to 11 minutes of CPU.

## Choices

**Clients are coroutines.** They read like the blocking code that they stand for, and `iter.Pull` runs them in the world's place, so nothing races.

**Each seed is a process.** Raft takes its jitter from `crypto/rand`, which a test can seed only for the whole process. That also
keeps a crash to one seed.

**Each run has only some of the faults,** two in five on average, so that a rare pair meets often in the runs that have it. This was not compared with having all.

**Tiny limits are an overlay.** A simulated load never fills an entry, a relay channel or a queue of requests. Rather than make options of
17 constants, `SIM_TIGHT=1` edits them in a copy, as the planted bugs are. It has found one bug: small entries kept a large one out of the log.

**Every sixteenth flush compacts the whole store, and waits for that.** To be repeatable, Pebble does nothing in the background here. At first it did not compact
at all, so every flush made reads slower. `db02658` paid for that with coverage: it dropped the flushes of 8 KiB, lightened the load beside those of 32 KiB, cut the
strikes from 30 to 25 and shortened their gaps, halved the rate at which users turn to workflows, and played 64 seeds in place of 128. All of that is back.

| seeds 1 to 12, CPU time in user mode | in all | the slowest |
|---|---|---|
| the reduced runs | 30 s | 6 s |
| the full runs, without compactions | 245 s | 86 s |
| the full runs, with compactions | 77 s | 20 s |

**What a seed costs now.** A profile is flat but for one thing: a flush writes a file for each table, and Pebble spends the same on making and opening a tiny file as on a large one. So the seeds that flush every 8 KiB
take 20 s or more, and the others about 5. Two reads opened every new file: the warming of its caches, which is no gain in virtual time, and the look for a row at each table's anchor, whose answer the store now remembers.
Without them, seeds 1 to 12 took 86 s of CPU in place of 100 s, side by side on a busy machine. One file for all tables saved 30% on seeds 1 to 8, but then the simulator would no longer test the files that a node writes, so it is not done.
`GOGC` of 150, or no collection below 1 GiB, was no faster than the 400 that seeds have.

**What it costs with format 8.** A seed has 12,000 commands, and took about 23 s, or 28 s with tight limits (12 seeds of each, on a crowded machine). We guessed that the shared log had made seeds several times
dearer. It had not: six seeds took 17 s each at `2930798a`, and 19 s with it. The figure in the Makefile was only old. Pebble's small files were nearly half of the profile, and the rest is flat.

| change | gain by itself |
|---|---|
| The simulator's own disk, whose copies share their bytes and whose syncs copy nothing. A test compares it with Pebble's. | 11% and 21% on two seeds with many crashes, with the same traces |
| Stores have a node's `SmallBytes`, so tables share files. No seed had tested those files. One in eight keeps a file for each table. | from 1.93 to 1.49 ms a command, on four seeds |
| Such a store compacts at every fourth flush. Every eighth was as good. | from 1.49 to 1.31 ms |
| A queue of events without `container/heap` | about 2% of the profile, and lost in the noise |
| `GOGC` of 100, 200 or 1,000 | none |
| Huge pages for the heap | 5% less in user mode, and 4 s more in the kernel; not kept |

Now 257 seeds took 14.6 s each, or 19.7 s with tight limits. The stories take 700 s together. Much more can be had only from fewer seeds or a lighter load.

## The checks can fail

`make mutants` plants each of these, and demands a seed that fails with it and passes without. This is one run; the seeds move as the code does.

| planted bug | seed | caught by |
|---|---|---|
| acknowledge before the sync | 6 | streams: two records at one offset |
| no duplicate detection | 3 | a start met itself |
| replies left out of a snapshot | 2 | the workflow view's own assertion; in an earlier run, the digests |
| a get without ReadIndex | 48 | Porcupine |
| no fencing by epoch | 18 | a former holder's step was accepted |
| a step's effects in a later entry | 1 | a result was seen before its effects |
| a relay message applied twice | 3 | a sent effect was found twice |
| an old disk votes | 3 | two leaders in one term |
| an old disk answers | 16 | its log was shorter than it once was |
| the log is never synced | 3 | progress: the replicas see that their disks are old, and wait |
| a stale read ignores its index | 1 | a read went back |
| the relay skips a batch | 7 | progress: a run never ends |
| the outbox is never emptied | 3 | a new leader sent messages |
| a job's lease, or a timer, is a tenth short | 1, 1 | two holders; an early timer |
| a pause frees the run; a run is claimed while its step is out | 4, 12 | a recorded step ran again |
| a move is said to be over at its start | 11 | progress: folders were deleted, and a group had no leader |
| the old voters have no say in a joint table | 36 | two leaders in one term |
| the roll is that of the disk's own table | 3 | progress: a replica never served again |
| a parent keeps the upper slots; a fork copies a later state | 4, 4 | the workflow view's own assertion |
| a lease is renewed in one half only | 71 | a recorded step ran again |
| a stale read is answered by the wrong half | 61 | a read went back |

Two more were not caught in a minute and a half, and were left to tests of their own: a leader with an old layout that turns a move back, and a fork
that is not finished after a crash. We believe that both mostly heal by themselves. `make mutants` still plants them, and demands that those tests fail.

Three more joined them when splits and moves had thinned out the other faults. An old disk that answers, a lease renewed in one half and a stale read in the
wrong half were last caught at seeds 252, 406 and 274. That took four minutes, and any change to the code might have pushed them past the 500 that are tried.

## What it cannot see

- The gateway, hosting, transport, driver, worker and SDK, which are goroutines. The simulated ones keep the same rules by hand, so it tests the
  protocol and not that code. The directory is a list of layouts, and its controller a rougher one. `make chaos` covers them.
- Data races, and compactions that Pebble chooses or runs beside a flush. Work beside the loop happens in one instant.
- Torn writes: a power cut keeps none of what was unsynced, and a kill all of it, which in the random seeds then counts as synced. The log's and the store's own tests tear them.
- Scale and long times. A run has a few thousand commands in under a minute, so no session expires, and no retention ends. It did not find the
  crash that needs a long backlog ([bugs.md](../bugs/bugs.md)).
- Forks of runs, schedules, consumer groups, TTLs and dead letters. Of all delays it times only workflows' timers.
- Monotonic clocks that drift or stop, wrong clocks on clients or in a group of one, and lost data on a majority.
- Rare chains of faults. Random seeds missed the deposed leader's hint, which needs three things to line up.
