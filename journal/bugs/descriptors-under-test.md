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

## Not settled: replicas that stay behind on starved cores

Three of four rounds with the lab's tiny caches failed B18: the cluster was not whole 96 s after its last fault. Nothing else was broken.
The logs showed slow reads and entries that advanced, and so no hang.

| load | limit of 200 | ordinary limit |
|---|---|---|
| with conditions on 17 MiB of keys | Failed. Entries took up to 145 s, and two nodes ran out of files. | Failed. Entries took up to 22 s. |
| without those | Failed. Entries took up to 27 s. | Passed, with up to 6 s, while the machine was less busy. |

So starved cores are enough, and a low limit seems to make it worse. Each node draws its caches anew, so the pairs are not alike. They should be repeated on quiet cores.

## Leads

- A loop's read waits for a place among the passing descriptors behind compactions and a clone's 32 prefetchers. That wait was not measured.
- A file that Pebble leaves open after a failure would stay counted, and later tables would keep no descriptor. The counts showed no such drift, but nothing exports them.
- The room for compactions was not tried with large values in several tables, where its estimate is too high.
