# A cluster that is behind on cold state catches up

## The problem

After a pause of 8 s, three nodes with millions of sleepers did less than their load for good. A step cost more once they were behind, so they stayed behind.
Prototypes had found four causes before [one follower always executed](rows.md#one-voter-checks): followers stopped taking rows, the backlog lay in the store, flushes slowed down, and the heap grew.

**Nothing here was run at full size.** The runs are `cold-62k.json` scaled to a share of its load and its sleepers, with all processes on twelve cores. Those paused all nodes from second 15 to 23, unless a wipe is named.

    tidewell bench FILE --nodes 3 --partitions 5 --generator-cores 0 --drain 1m

| share | bookings, wake-ups a second | sleepers | a node's MB | steps a second offered |
|---|---|---|---|---|
| 42% | 4,100, 2,520 | 2.1 million | 832 | 25,700 |
| 46% | 4,500, 2,770 | 2.3 million | 832 | 28,200 |
| 52% | 5,070, 3,120 | 2.6 million | 864 | 31,800 |

Each figure is from one run, which was stopped before its audit unless one is named. The host stole under 0.1%, except in the first run of the old build, where that was not read. But the disk and the other cores were busy with other work,
and like runs differed by 15%. So trust the counts more than the rates. Builds further down also have changes to leases, claims and waves that were made meanwhile.

## The limit

A cluster that keeps up costs the nodes 190 µs a step, and about 220 once compactions run. The clients take 110 to 130. So twelve cores carry 34,000 to 40,000 steps a second at most, and 52% is within a fifth of that.
A load of 42% has about as many cores for each step as the full size has on 29 cores, and 52% as on 23.

## Where the time goes

These are shares of the nodes' CPU, in profiles from 3 to 22 s after the pause.

| | before, 52% | after, 46% | keeping up through a rebuild, 46% |
|---|---|---|---|
| steps a second, about | 24,000 | 39,000 | 28,400 |
| the nodes' µs a step, about | 300 | 174 | 234 |
| executing | 21 | 29 | 26 |
| the collector | 22 | 13 | 7 |
| flushes | 16 | 13 | 8 |
| compactions, of which the second run had yet to begin most | 7 | 3 | 6 |
| fetches, and naming their rows | 15 | 16 | 18 |
| giving and taking rows | 2 | 5 | 1 |
| the rest of the loops, calls, scrubs and all else | 17 | 21 | 34 |

No part is large any more. A fetch from the shelf takes about 70 µs of CPU, of which half is the kernel's read, and the checker repeats each.

## What each change gains

| change | without and with it | case |
|---|---|---|
| Followers wait for rows by what the leader has applied. | 429 and 294 µs a step | the prototype's figures, 52% |
| A saturated leader drains its backlog. | 429 and 269 µs | the prototype's figures, 52% |
| Those two together, with a checker | about 24,000 and 20,000 steps a second: **no gain**. Flushes took over 2.5 s, and leaders handed over. | 52% |
| A flush is pressed once the next is due, or another waits for its turn. | 20,000 and 26,700 steps a second. Left out of a later build, a flush took 1.25 s in place of 0.94. | 52%, 46% |
| Pacing outlasts stalls, and the window holds while a leader waits for flushes. | 8,300 and 200 jobs waiting; 8,300 and 3,600 runs ready. The rate fell in that run, to 21,500, which we could not tell from noise. | 52% |
| The cache of rows gives way, and a tight goal leaves that room. | 2.6 and 2.0 cycles a second, but 0.25 and 0.41 reads a step, and 211 and 230 µs. So it now gives way for a sixth of the memory, and not a quarter. | 46% |
| The same, on an overloaded node of 512 MiB | room for 81 and about 140 MiB of garbage | [BH1](../bugs/BH1-a-backlog-left-no-room-for-garbage.md) |
| More memory for changes | 10.3 and 8.1 rows flushed for a step, with 45 and 94 MB. The product adds less: 13 MB at that size, and 60 at 1.5 GiB. | 52% |
| Two entries in flight, while they only queue | 8.6 to 9.0 and 8.0 to 8.2 rows flushed for a step; 34,400 to 35,800 and 38,400 to 39,100 steps a second, in two pairs. An overloaded `sprint.json` did 66,000 either way. | 46% |
| A table that is only read gets a filter. | 0.4 and 0 fetches for a step while it keeps up, each for a signal's absent row | 46% |
| A table is checked in reused buffers. | Three bytes of garbage for each byte by the prototype's count, and under half a byte | a test |
| A survey has 16 MiB of blocks. | The audit's own sums took a node of 864 MB to 1,062. | the prototype's figure |

With all but the last changes, 42% did up to 48,000 steps a second, and had caught up 17 s after the pause. With all, 46% had after 23 s. At 52%, the cluster did 37,800 at 185 µs a step, where it had done 24,000.
Another run at 52% met a stall of the machine's disk, fell to 3,600 for seconds, and then did 42,000 in its last phase. It passed its audit, with at most 792 MB on a node.

### A deep queue

The prototype let in an eighth of what was taken from any deep backlog. A queue that is meant to be deep would then starve its producers for as long as its consumers saturate the leader.
So only a backlog that its takers could clear in 10 s is drained that hard, and a deeper one gets three quarters. One for one would keep the backlog of a long outage for good.
Signals are still paced only behind 1,024 woken runs, where the prototype had 256, since that is promised.

### The checker

A checker costs a second execution and a second read of each sleeper. Two things made it worse than that.

- **Whoever asked for rows last stayed the checker.** One node took the rows of all four groups that it followed, and the others executed for five and four.
  Their cores were 2.5, 2.5 and 1.7. With the checker on the node after the leader's, they were 2.4, 2.4 and 2.2.
- **It was relieved only at 32 MiB.** By then its node had no room for the rows that came while it caught up, so both followers executed. They trailed by up to 1,500 entries.
  It now changes places at 2 MiB, and the two take turns. They then trailed by 430 entries at most, and mostly by under 100. That also leaves less unchecked.

On shared cores this gained no rate: the run with the old rule did 34,000 steps a second against 30,000, partly by putting its followers' work off.
A leader still never waits for its checker. The prototype's leader that did, and its fewer checks, were not taken.

### Rebuilds

We had an emptied node fetch large snapshots one after another, so that each had less log to execute afterwards. With a split and a wipe at 46%, its last replica voted 24 s after its start, against 32.
The worst second's p99 was 342 ms against 289, and both kept their rate.
A later run with all changes kept its rate and passed its audit, but took 32 s, so that gain is uncertain. Its two phases of the rebuild had a p99 of 261 and 502 ms, the second with a stall of the machine's disk.

**It was taken back**, and is [a patch](../alternatives/rebuilds-in-a-line.patch). One run of two was quicker, and the line [cost slack](../bugs/TQ1-TQ3-rebuilds-waited-in-line.md).
To keep it, a replica would have to know its size before it asks, tell the controller that it waits, and get past a slow sender. Those are three more mechanisms.

## What failed

- **A narrower window**, as on nodes with many replicas, left 38,000 runs in their lines, which were flushed and read again. It did 25,000 steps a second late in its run.
- **To leave a leader with time to spare undrained** would have exempted just those that wait for flushes, whose loops are idle.
- **Two entries in flight only while one is committed and unapplied** needs no constant. Its one run met a stall of the machine's disk, and shows nothing.
- We first took the collector's tight goal for the work of the memory limit. It was the goal for floods, which a node that is only behind also sets off.

## What is left

- A flush that is pressed still takes 0.5 s or more on full cores, for some thirty files. It also reads the disk, to renew filters and to open its files. A stall of the disk of 3 s still moves leads.
- A step that is behind flushes eight rows where it would five. Replies are a third of the difference, since a refused command keeps its session's later replies.
- Pebble's iterators, about 20 MB here, are under no budget. The cache makes up for them.
- The sender of a snapshot still makes garbage of its chunks. The prototype's buffers for those were not measured alone.
