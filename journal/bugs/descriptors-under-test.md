# The bound on descriptors, and room for compactions, under test

An independent test read the bound on the stores' descriptors, the room for large values, the transport's large buffers and the search for long numbers.
Then it ran `4b456cfb1` as real processes. No confirmed write was lost, no answer was wrong, no node panicked, and no sound replica was set aside.
Its checker gave each key and stream one writer, and each value bytes that follow from its name. It also compared the replicas' sums of rows.
Each row below is one run. The six cores were shared and overfull, and about 2% of the machine was stolen.

## Open: the last eighth is too small for many replicas

Clients get half of the limit and stores three eighths. Each replica takes about five descriptors of the rest, for links between nodes and for its log.
So once clients use their half, a node needs a limit of about 40 for each replica. The manual now gives that number, but the node does not warn.
The stores kept to their bound, with 354 of 384 at the fullest moments. Three nodes had 32 partitions at first, and took 4 MiB of puts a second.

| build | limit | idle connections to each node | faults | replicas that stopped for want of files |
|---|---|---|---|---|
| before the bound | 1,024 | 700 | none | 240 in four minutes. Nothing was served after the first. |
| with it | 1,024 | 700 | none | 7 in a minute |
| | 1,024 | 700 | splits, kills, wipes | 104 in two minutes, and a backup failed |
| | 1,024 | 0 | splits | 0 |
| | 2,048 | 1,400 | splits | 0 |

With the bound, every one of them opened again. A fix would take what the replicas need out of the clients' half.
The check FD1 of `make open-checks` shows it with 33 replicas, a limit of 512 and 300 idle connections: replicas stopped 8 times. Its control has no such connections, and ended with 272 files open and no stop.

## What held

| what was tried | limit | what happened |
|---|---|---|
| Tables and blob files of a running node were removed, cut short or overwritten, amid splits, kills, full disks and backups. | 160, 200 | Replicas that met the damage were rebuilt. |
| The limit of running nodes was lowered for moments, so that reads, compactions and syncs of folders could open nothing. One run had lone replicas, and one had files of `c0b31c01` in format 12. | 100 to 200 | Replicas stopped 107 times, and opened again. |
| Values of up to 760 kB and appends of up to 3 MiB, under kills, pauses, wipes and splits | ordinary | All came back as they were sent. |
| 1,500 numbers around 2^53, at many offsets, were read into `any`. | ordinary | Exactly those that would be rounded were refused. |
| Disks of 1,200 and 2,048 MiB were filled with large values, and all were deleted. | 256, ordinary | No replica stopped, and puts were taken again. |
| 320 MiB of large values were overwritten on a disk of 1,500 MiB, for two minutes. | ordinary | No replica stopped, against two stops before. Puts wait from about 400 MiB free, against 150, so 892 MiB went in, against 1,163. |
| Three rounds of the recorder: an upgrade; power cuts, I/O errors and damaged segments; the archive | 200 to 256 | No promise was broken. |

## What reads without a descriptor cost

One node of the lab, which flushes often, took 80 MiB of puts and 12,000 reads in 41 s. The runs were side by side.

| limit | ordinary | 200 | 100 | 200, before the bound |
|---|---|---|---|---|
| CPU, s | 11.8 | 16.2 | 23.7 | 13.7, for 64 MiB, and it ran out of files |

## Replicas that stay behind on starved cores

Three of four rounds with the lab's tiny caches failed B18: the cluster was not whole 96 s after its last fault. Nothing else was broken.
The logs showed slow reads and entries that advanced, and so no hang.

| load | limit of 200 | ordinary limit |
|---|---|---|
| with conditions on 17 MiB of keys | Failed. Entries took up to 145 s, and two nodes ran out of files. | Failed. Entries took up to 22 s. |
| without those | Failed. Entries took up to 27 s. | Passed, with up to 6 s, while the machine was less busy. |

The guess was that starved cores are enough, and that a low limit makes it worse. Only the verdicts of those rounds were kept. In each, the status showed a replica that was behind or still applying an entry.

### The same rounds, measured

All four were run again at `7f668f72e`, and one of them twice. These are all the runs, on six cores that other work shared. The CPU is from the kernel's counts for the nodes' threads, from the 30th to the 100th second.
*Served* is the part of the time in which a thread could run that it did run. At most 2% was stolen. The first two and the last two are pairs.

| seed and load | limit | nodes' cores | served | longest logged entry that waited for reads | verdict |
|---|---|---|---|---|---|
| 7105 | 200 | 2.2 | 12% | 10.8 s | B18 broken |
| 7105 | ordinary | 1.7 | 12% | 0.7 s | passed, though the cores were freer for 16 s near its end |
| 7105 | 200 | 3.8 | 30% | 4.3 s | passed |
| 7101, with conditions on 17 MiB of keys | 200 | 3.3 | 26% | 13.0 s | B18 and N5 broken |
| 7101, the same | ordinary | 3.1 | 26% | 3.6 s | passed |

**The entries spent their time on the CPU, reading files on the loop.** In the two rounds that failed, the nodes put about 90% of their longest entries down to reads. Those are timed by the wall clock, so they include the waits for a core.
These are the shares of applying in profiles of 8 s:

| | single rows from files | scans of files | opening tables again, which is part of those |
|---|---|---|---|
| 7105, limit of 200, failed | 55% | 20% | 38% |
| 7105, limit of 200, passed | 53% | 22% | 28% |
| 7101, limit of 200 | 73% | 9% | 19% |
| 7101, ordinary limit | 64% | 3% | none seen |

With a limit of 200, Pebble's cache has 25 files for the seven to ten replicas of a node, which flush at every 256 KiB. So a read often opens a table anew, and the lab's tiny caches keep few of its blocks.

**Starvation is shown, but it is not the whole cause.** Seed 7105 passed with more CPU. But with the same CPU, both seeds passed under the ordinary limit and failed under 200. That is less than the 40 files for each replica that the manual now asks for,
and in the round of 7101 two replicas stopped for want of files. Nothing hung, nothing was lost, and no answer was wrong. N5 was a client that gave up waiting for a run, which was seen to have ended 9 s later.

**What is not shown.** Each row is one run, and nodes draw their caches anew at each start. Seed 7101 has never passed with a limit of 200: it fills six cores by itself, and was not tried on more.
Its first failure under the ordinary limit did not repeat, so starvation is only the likely cause of that one.

## Leads

- A loop's read waits for a place among the passing descriptors behind compactions and a clone's 32 prefetchers. That wait was not measured, and a profile of the CPU does not show it.
- A file that Pebble leaves open after a failure would stay counted, and later tables would keep no descriptor. The counts showed no such drift, but nothing exports them.
- The room for compactions was not tried with large values in several tables, where its estimate is too high.
