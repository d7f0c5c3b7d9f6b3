# Slow entries, and the tail of long runs

Now and then a second had a p99 of hundreds of milliseconds with no fault, and the nodes logged nothing. And after some minutes at
the same load, the typical second's p99 doubled. So first the node was made to say where a slow entry's time goes, and then we
removed what it showed to be ours.

Unless it says otherwise, a figure is from 2027-01-05, with one partition at its share of the peak (`--nodes 3 --partitions 1 --workers 1 --rate 3200`)
on a virtual machine with 8 EPYC cores. Its host was shared. Even with little time stolen, the median p99 of ten seconds moved between 9 and 29 ms within one run, so
trust the counts more than the timings.

## Saying where the time went

[docs/monitoring.md](../../docs/monitoring.md#slow-entries) has the causes, and `internal/base/slow` the method. Three things shaped it.

- **Stages alone blame the wrong thing.** If the process is paused during a sync, the sync looks slow, and the requests behind it look queued. So
  the loop's stalls are recorded apart and laid over the stages, and time in the queue goes to whatever the entry in front was waiting for.
- **A leader cannot tell a follower's disk from the network.** So each acknowledgment says for how long the follower was syncing and for how long it
  was stalled. The rest of the wait is the network's. These are durations, so no clocks need to agree.
- **Only the kernel knows whether a long turn was running.** Each turn reads its thread's usage once, and a long turn reads it again. The goroutine stays on its thread for the turn.
  In two profiles of a lone node at this rate, all that took 0.07 s of 18.

Go's runtime does not tell when a goroutine helps the collector, nor when a cycle of its own is under way. So `collector` means that the loop was kept
waiting while a cycle ran, which a wait for a core in the same milliseconds also satisfies.

## What it showed

In `peak.json` at fc28a01, with next to no time stolen, a second's p99 was about 13 ms in the first minute and about 27 ms from second 215 on. The table adds up, in
milliseconds, the parts of the slow entries of 30 s.

| from second | slow entries | apply | reads | queue | scheduler | disks | network | page faults | collector |
|---|---|---|---|---|---|---|---|---|---|
| 90 | 36 | 79 | 3 | 77 | 11 | 59 | 20 | 143 | 26 |
| 150 | 27 | 91 | 1 | 57 | 27 | 34 | 21 | 21 | 63 |
| 210 | 1,087 | 4,607 | 1,035 | 1,820 | 1,154 | 1,733 | 1,134 | 2 | 119 |
| 270 | 1,379 | 5,825 | 1,435 | 2,367 | 1,390 | 2,172 | 1,478 | 95 | 158 |

The load is not in fact the same all along. From second 180 the timers that no signal has cancelled begin to fire, and the steps rise to their full 16,000 a second. Three causes were ours.

### Sleepers were read from disk, on the loop

The runs whose timers fired had just left the row cache. Reading them was 2.1 s of the leader's 19.7 s on the loop, in 30 s. Two cures were built at the same time.
The one that stayed has the cache [keep what is still in use](fewer-rows.md), and so saves the reads altogether.

The other (204aebc, 901df9b) had each flush read the rows of near deadlines into the cache, which also serves runs that sleep for longer than any cache holds them. We tried it
on top of the first, with a cache of 48 MiB and sleeps of 40 s, in two lone nodes side by side on a crowded machine. These are seconds of CPU in 24 s.

| | handling deadlines | reading keys | the whole loop | reading ahead | the node |
|---|---|---|---|---|---|
| without | 1.27 | 1.20 | 14.07 | | 30.1 |
| with | 0.57 | 1.40 | 13.90 | 0.59 | 30.6 |

It did its job, but what it fetched pushed other rows out, and the node used more CPU in all. It was removed. It may yet pay where timers are far longer than the cache's memory and there is little else to read.
Fetching a signal's run while its entry is being committed was not built.

### The heap was given back, and faulted in again

Entries lost up to 12 ms to page faults, although the heap lies in huge pages that are touched ahead of it. `perf` showed small pages in the middle of them. After each cycle
Go gives back what it does not expect to need, and it expects the heap to follow what is live. That rises and falls by about 50 MB with every flush.

Three lone nodes ran side by side on a crowded machine, from second 20 to 80.

| | page faults | in huge pages at the end, MiB | resident, MiB |
|---|---|---|---|
| before | 23,700 | 422 | 571 |
| every cycle starts at the heap's recent peak (e5046d5) | 56,500 | 398 | 571 |
| **the goal is lower during a cycle than after it** | **6,600** | 502 | 586 |

I expected the steady peak to be enough. But the runtime scales what it keeps by the change in its goal, and the goal follows what is live. The second way makes that
factor 1.25. It is not complete: while a cycle lasts the factor is the old one, and some memory still goes then. It rests on how Go 1.26 paces its scavenger, which `TestABusyHeapIsNotGivenBackBetweenCycles` checks.

### Compactions all ran at once

A table is compacted after 16 flushes, so all tables come due together, about once a minute. Replicas draw their flushes apart, but over 16 flushes the draws even out, and equally busy partitions keep step too.
In seconds 210 to 240 above, 584 of the 1,087 slow entries ended during a compaction. From second 200 to 230, compactions used 3.2 s of the leader's CPU.

Now a compaction rests six times as long as it works, and less as level 0 gets deeper, down to no rest at a depth of 28. The parts of a flush that run before and after Pebble's are paced too.
The price is a deeper level 0, and so a few more filters for each read from disk, which was not measured. With waits of 8 to 33 s, from second 40 to about 156, old and new in turn:

| | p99 of the median second, ms | of the worst tenth | slow entries | most MB written in a second | busiest second, % of the cores | stolen, % |
|---|---|---|---|---|---|---|
| before | 20.9, 14.8 | 34.6, 24.4 | 1,137, 272 | 133, 148 | 70, 71 | 2.0, 0.3 |
| after | 16.6, 10.2 | 26.6, 15.6 | 507, 70 | 105, 125 | 67, 65 | 0.8, 0.3 |

Both sides had the change to the collector, and the reading ahead. These are two pairs on a host that was getting quieter, and the new code ran second in both, so they do not show how much of the gain is real.

## What is not ours, or was not cured

**Waits for a core.** With 37% of the cores idle, the leader's threads waited in the kernel's run queues for half as long as they ran, and the loop often for one tick of 4 ms. Since Linux 6.12 a thread may ask for a shorter
time slice, and then goes ahead when it wakes (ad973d3). We switched the nodes' slices every three seconds within one run.

| slice | the virtual machine: cores' worth of waiting | p99 of the median second, ms | six crowded cores: waiting | p99 |
|---|---|---|---|---|
| the default, 2.8 ms | 0.89 | 10.3 | 1.20 | 10.5 |
| 0.5 ms | 0.77 | 10.0 | 0.98 | 11.1 |
| 0.1 ms | 0.75 | 11.0 | 0.74 | 10.9 |

The nodes waited less, and the bookings did not, perhaps because the workers then waited more. It was removed.

**The collector.** A leader's cycle comes every second or two, and marks for 5 to 12 ms on all of its processors. An entry that meets one can lose most of that. Go has no setting that leaves idle processors idle.

**Stray seconds.** The one that was caught on a quiet host had a p99 of 87 ms. Its slowest entry took 80 ms: 41 for the leader's sync and 38 for a follower's, during a flush, on the one disk that they shared.
We do not know why the disk stopped. None of hundreds of milliseconds came while the host was quiet.
In a run in which the host stole 41% of the time, the median second's p99 was 127 ms, and `scheduler` was the largest cause in every half minute, with 39% of the slow entries' time.

**Suspects that did not show.** Scans of the agenda were 0.3 s of the leader's 19.7, so cancelled timers do not pile up under them. No entry met a write stall. Digests, freezing a layer and the log's segments were not timed apart,
but no slow entry before second 180 lost over 10 ms to the loop's own work.

## What is still open

One whole run of `peak.json` at this share was made at 2d6393c, and passed its audit. The median p99 of ten seconds stayed between 9 and 13 ms until second 180. From then on the host stole 13 to 53% of the time,
and the measured phase had a p99 of 128 ms and a p99.9 of 189, with `scheduler` as the largest cause. So **it has not been shown that the doubling after second 200 is gone.**
