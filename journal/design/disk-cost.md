# What the disk costs, and an hour of retention

Flushes and compactions were 11% of the nodes' CPU at peak, and grew with the store. `soak.json` and large payloads had never
been run. Unless it says otherwise, a figure here is from one partition at peak (3 nodes, 3,200 bookings a second, 300 s of
retention) on 8 EPYC cores whose host was busy, on 2027-01-04, in one run.

## The first soak collapsed

After 200 s the leader's loop was full, and after 570 s the backlog was 130 s long. It was reading from Pebble, for three reasons.

| cause | what was done |
|---|---|
| The audit outran retention by listing every run three times over, in pages of 1,000, at the leader. Its second sweep alone built a backlog of 10 s | It lists a run about once, when that is old enough to have ended, in pages of 100 and at any replica |
| Removing a run loaded its row | The usual ended run is on the agenda by its row in the list, whose key gives the run's. Both are deleted unread |
| A stream was trimmed 100 ms after its oldest record expired, and each trim searches records on disk | It is trimmed eight times in its retention, or each minute, at a beat that depends on its slot. Readers see no difference |

Fewer sweeps, with runs in blob files, did not cure it: that run was 117 s behind after 505 s. (A replay shared the machine with parts of both.)
The rest went in together with
[rows in memory](rows-in-memory.md), which spares most other reads, so their shares are not known. Lookups in Pebble then were 3% of the
leader's CPU, from 40%.

With all that follows too, 990 s of load passed their audit. Retention removes streams' records from second 300, and is in full swing from 500.

| from second | time to reserve p99, ms | CPU s for 1,000 steps | a node's memory, MB | its folder, MB |
|---|---|---|---|---|
| 200 | 31 | 0.189 | 897 | 1,582 |
| 300 | 39 | 0.218 | 926 | 2,211 |
| 540 | **461** | 0.231 | 928 | 2,283 |
| 690 | 41 | 0.228 | 928 | 2,271 |
| 840 | 37 | 0.223 | 931 | 2,285 |

Memory, disk and CPU level off. The 461 is two stalls, of about 1 s and 0.5 s, at seconds 606 and 616. The nodes logged nothing, and we do not know whether
the host or the nodes caused them. About 670 MB of a folder is the log, so 15 nodes need 35 GB, and an hour's ledger of the gateway 4 more.

The audit's gentle reading of streams once lost to a retention of 30 s, on an overloaded disk. It now reads at full width when it is late.

## The whole hour, on 6f0032d

`soak.json` ran once, unchanged, on eight virtual machines of 8 EPYC cores. Five held three nodes each, with 3 threads a node, one leader of a
partition on each machine, and a partition's replicas on different ones. The other three held the benchmark; the generator and two workers; and the gateway and two workers.
A round trip took at least 1.1 ms under load, and clocks were steered to about 0.5 ms of each other. A script sampled the nodes every 10 s, and its samples were
put into the result for `tidewell plot footprint`.

The audit of 57,615,256 bookings passed, with 2.09 million in flight, and there was no election. **Memory, disk and CPU level off. The p99 missed
its target:** it should end within 20% of the first measured phase, and was 46% higher.

| seconds | 600 to 1,200 | 1,200 to 3,000 | 3,000 to 3,600 | last against first |
|---|---|---|---|---|
| steps a second | 81,164 | 81,170 | 81,146 | |
| time to reserve p50, ms | 43.8 | 42.2 | 44.5 | +2% |
| time to reserve p99, ms | 145 | 145 | **213** | **+46%** |
| the median second's p99, ms | 82 | 79 | 93 | +13% |
| p99 of take, reserve, second leg, ms | 59, 84, 135 | 58, 83, 135 | 89, 120, 173 | +28 to 52% |
| p99 of announce, wait, charge, give back, ms | 110, 47, 61, 77 | 106, 46, 59, 77 | 144, 78, 82, 113 | +32 to 65% |
| nodes' CPU s for 1,000 steps | 0.212 | 0.202 | 0.209 | -1% |
| most memory of a node, MB | 953 | 940 | 944 | -1% |
| largest folder, MB | 2,402 | 2,441 | 2,412 | 0% |
| most open files | 704 | 728 | 682 | |
| CPU stolen by the hosts: mean and worst of the five, % | 1.4, 3.4 | 1.4, 3.5 | 1.9, 6.5 | |

![Memory, disk and CPU over the hour](../runs/plots/soak.svg)

No measured second was healthy by the benchmark's limits. Two things shaped the tail.

- **The audit's own reading.** Of 236 measured seconds with a p99 over 150 ms, 218 lie 14 to 19 s after the start of a sweep of runs. A sweep that
  is not done in 15 s turns to pages of 1,000 at the leader, and on this network 75 of the 100 sweeps had such a second. [heavy-reads.md](heavy-reads.md) has what came of that.
- **A busy host.** From second 3,060 to 3,420 the worst machine lost 7 to 13% of its time, and the median second's p99 was 90 to 102 ms. In the last three
  minutes it lost under 2%, and that figure was 77 to 79, below the first phase's. Minute by minute, the two correlate at 0.77.

So we think that the rise is the host's and not the store's age, but one run cannot show it. Nor do we know why the p99 of second 2,469 was 1 s: little
was stolen then, and the nodes logged nothing.

The benchmark itself needed 12.6 GB of memory, the generator 2.2, and the gateway 2.6, with a ledger of 3.2. After the drain, the audit took 105 s and the figures
over two minutes more.

## Fewer rewrites

A node recorded every batch that it flushed and every read that reached Pebble, for 10 minutes. A throwaway program replayed that, and
waited for compactions after each flush. The eight rows ran side by side. They are for one flush, which holds about 11,000 bookings and 21 MB,
averaged over the last 37.

| values in blob files from | flushes merged at once | first level, MiB | flush and compactions, ms of CPU | reads, ms | MB written | store, MiB |
|---|---|---|---|---|---|---|
| 2 KiB (before) | 8 | 256 | 909 | 77 | 65 | 1,045 |
| 2 KiB | 16 | 256 | 721 | 93 | 51 | 1,100 |
| 2 KiB | 16 | 512 | 732 | 98 | 54 | 1,205 |
| 256 B | 8 | 256 | 811 | 83 | 43 | 1,217 |
| **256 B** | **16** | **256** | **614** | 110 | **33** | 1,264 |
| 256 B | 16 | 64 | 609 | 112 | 31 | 1,437 |
| 256 B | 16 | 512 | 705 | 117 | 39 | 1,400 |
| 256 B | 24 | 256 | 481 | 137 | 26 | 1,319 |

Depth 24 saves more in the background, but reads are on the loop, and it had 640 files. On a real node the choice took all writes, with the
log's, from about 26 MB/s to 14. It has two prices: a fifth more space, and a block to read for each record when a reader catches
up on a slow stream whose records have 256 bytes to 2 KiB. The second was not measured.

I expected far more of blob files. They took the runs' rewriting from 30 MB to 4, but its CPU only from 233 ms to 147: a compaction pays by the key.
What is left is mostly streams' records, which are small and land all over their table. Keys that begin with a stretch of time would need no merging; that was not built.

On an earlier trace, blocks of 2 or 4 KiB, and keys without compression, gained nothing. Writing 128 KiB at a time, where Pebble writes 4, took flushes and
compactions from 975 ms to 849.

## Blob files that are mostly dead

Since [one slow stream filled a disk](../bugs/bugs.md), the first compaction copied every large value. But most go in the order in which they
came, a whole file at a time. So now values are copied only while over 40% of the blob files' bytes are dead, or once a table points into 256 files.
In the replay that share stayed between 7 and 37%. At a limit of 50%, `TestValuesThatStayDoNotPinThoseThatGo` failed.

Pebble's own rewriting of blob files would be more exact. I tried to make it safe by checking each block before Pebble sees it, but any error
at all in a rewrite panics, in its buffer pool. It stays off. So a table that is never compacted again keeps the files that it pins, and if those are
40% of all, every large value is copied as it was before.

## Do flushes and compactions hurt the log?

A little. On the 32 Xeon cores, 15 nodes at 80,000 steps a second with waits of 5 to 28 s noted each log write, entry, flush and compaction for 50 s.
Pacing was on in every other 10 s: a writer rests for 0.5 ms, or as long as Go's timer makes that, after each 0.5 ms of work. Times are in ms.

| | p99 unpaced | paced | p99.9 unpaced | paced |
|---|---|---|---|---|
| a log write and its sync | 2.56 | 2.28 | 4.72 | 3.66 |
| the same, while no node flushes or compacts, or only one | 2.09 | 1.78 | 4.01 | 2.64 |
| the same, while six or more others do | 4.53 | 2.90 | 6.94 | 4.28 |
| an entry, from proposed to applied | 4.88 | 4.38 | 7.74 | 6.09 |
| the same, while its own node compacts | 5.99 | 4.49 | 8.57 | 5.80 |

So they are paced (`store/pace.go`, and [since then more so](long-runs.md)), unless flushes come within a second of each other or level 0 is getting deep. A flush now takes 370 ms in place of 190.
I had expected them to explain much of the p99 at peak; they are a tenth of an entry's. Replicas already draw their flushes' times apart.
Log writes were also slow just before files were deleted (p99 4.5 ms, and 3.6 paced), on a disk mounted with `discard`. Pacing deletions was not tried.

## Payloads of 10 kB

A replica writes a job's payload once to its log, and once to a blob file as the run's input: the job's own row is gone before a flush. Events
are logged twice if their stream is in another partition, at home and at the site. With five partitions that makes the least 2 for a job and 2.8 for
events. On top come the rest of each command, and the padding of each log write to 4 KiB, which weighs more at low rates.

| payload | waits, s | cluster | bookings a second | bytes written for each byte and replica |
|---|---|---|---|---|
| half job, half events | 2 to 9 | 15 nodes, 5 partitions, Xeon | 5,000 | **2.62** |
| job | 0.5 to 3 | 3 nodes, 2 partitions | 800 | 2.47 |
| job | 10 to 28 | the same | 800 | 2.58 |
| events | 0.5 to 3 | the same | 800 | 2.60 |
| events | 10 to 28 | the same | 800 | 2.52 |

Each ran for about a minute, without retention, and passed its audit. `payloads.json` itself has not been run. The figures are for the end of a run, since a
young log also writes zeros into each new segment; the small clusters kept only 64 MiB of log, to get past that. In the large one the time to reserve had a p99 of 16 ms
in the first 55 s, and of 57 ms in the last 15. We did not find out why.
