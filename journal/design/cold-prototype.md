# State that is larger than memory: what a prototype showed

Five million sleepers took a cluster from 81,000 steps a second to between 5,000 and 40,000. This entry keeps the study that came before the work on that.

**None of these figures is of the product as it is now.** [M] was measured on `c0b31c01`, [P] is a prototype's on top of it, and [E] is an estimate. Each is one run, on crowded
cores unless it is of the whole `cold.json`. [The instruments](cold-instruments.md) can repeat the counts.

## The decision

Keep Pebble. Put sleeping runs on a *shelf*, which is segments of their own, with a *catalog* in memory from an id's hash to its segment. Make a backlog cheap. Never give up
the filter of ids. Give all of a node's rebuilds one budget, and have a follower look only a little ahead in its log.

## The causes

The scaled cases had one partition, with a fifth of the load (16,400 steps a second), of the sleepers and of the caches.

**A cold cluster has no headroom.** Its nodes spent 244 µs on a step [M], twice as much as warm ones. At 81,000 steps a second that fills 32 cores, with the workers and the load.

| for each replica [M] | undisturbed | collapsed |
|---|---|---|
| disk reads for a wake-up | 1.0, of 5.5 kB | |
| reads for a new booking's id and key | 0 | 0 |
| fetches for a new booking | 1.4 in vain, and 0.15 for its truck | about 5 |
| disk reads a second on the loop | 35 | 250 to 390 |
| rows flushed a second | 33,000, and 4,700 deletions | |
| MB a second flushed, compacted | 3.4, 11; runs are 2 and 10 | |

Fetches were a third of the CPU, and three quarters of that was Pebble's iterators. The vain ones asked for jobs that were in memory.

**A backlog feeds itself.** Once jobs wait longer than a flush, signals come before their runs. A booking then writes a job, two tickets, a placeholder and a mailbox, and reads
them back, partly on the loop. A pause of the workers for 12 s left 3,000 to 6,000 steps a second until the load ended [M].

**A split's child lost `ReadAtRandom`**, so its runs went to blob files.

**A second cliff lay behind the first.** The store dropped its filter at 8 million keys, on a default node with five replicas. Pebble's own filters, of about 250 kB each, then
outgrow the block cache. A partition at the peak has 20 million ids after 105 minutes.

| a new id and key, among 20 million of each | reads | kB | µs |
|---|---|---|---|
| with a replica's share of 1.5 GiB [M] | 4.5 | 900 | 650 |
| with its share of a default node [M] | 1.3 | 260 | 190 |
| with a roomy filter that is never dropped [P] | 0.03 | 2 | 3 |
| with that, and no Pebble filters below level 0 [P] | 0.03 | 0.1 | 2 |
| the same, before the filter is rebuilt [P] | 3.2 | 18 | 80 |

## The roofline

| | floor [E] | `c0b31c01` [M] | shelf [P] |
|---|---|---|---|
| bytes written for a sleeper, of 10 million | 550 | 1,880, and growing | 710 |
| kB in a wake-up's one read | 0.5 | 6.5 | 2.7 |
| its µs from the page cache | 5 | 33 | 13 |
| its µs in the benchmark | 40, for the read | 135 to 190 | 50 |
| bytes of memory for a sleeper | 8 | 3 [E] | about 24 |

So 50 million sleepers take a node 26 GB of disk and 1.2 GB of memory. Each retained id or key needs 1.6 bytes of filter. A week at a fifth of the target's peak is 2.6 TB and 5.5 GB
for a node, and a week at the peak, 13 TB, does not fit [E].

## The options

CPU is a follower's, in multiples of its `Apply`. The rejected options were not built.

| option | gain | verdict |
|---|---|---|
| No change | 4.4 and 4.2 [M] | |
| No vain fetches, and iterators that outlast a fetch | 3.7 [P] | Build. |
| The shelf as well | 2.8. At full size, compactions of runs fell from 100 MB/s a node to 4.6 [P]. | Build. |
| The shelf, and reading a backlog ahead | After the pause about 19,000 steps a second, and the lag fell from 12 s to 4 in 40 s [P]. A split and a wipe still put it 25 s behind. | Build. |
| Tuning levels, or concurrent compactions | Compactions are 12% of the CPU [M], but stall flushes after a split [P]. | Only for purges. |
| Pebble's blob files | They take up to three reads. | No. |
| Keys in the order of creation | A signal names an id, so an index is needed anyway. | No. |
| Timers in buckets, or fewer index rows | They are a tenth of the compacted bytes [M]. | Later. The deadlines' scan takes 4% of the loop. |
| Refusing pushes | Signals would still come. | No. |

## The whole `cold.json`, on 32 cores

By itself the prototype did 61,000 to 77,000 steps a second until second 28, and 10,000 to 43,000 after that, with no audit. The machine was 80% busy, and each node's loops still read
550 times a second. The *mix* below adds prototypes of a cheaper collector and window, of followers that take rows, and of a shorter turn. *Paced* adds more headroom, one
budget for rebuilds, slower scans after a split, and more turns at compacting. The figures are thousands of steps a second, of 82 offered.

| build, MB | undisturbed | split | wipe | audit |
|---|---|---|---|---|
| `c0b31c01`, 4,096 [M] | 41 to 50 | 25 to 44 | 28 to 43 | stopped |
| mix, 1,536 [P] | 70 to 84 | 46 to 64 | 9 to 51 | stopped |
| mix, 4,096 [P] | 80 to 84 | 65 to 82 | 6 to 76 | stopped |
| paced, 1,536 [P] | 81 to 87 | 45 to 60 | 32 to 52 | stopped |
| paced, 4,096 [P] | 75 to 86 | 68 to 77 | 54 to 68 | passed |
| paced, 1,536, of 62 offered [P] | 62 | 61 | 60 | passed |

The last row's p99 to reserve was 73, 146 and 204 ms in the three phases. The limits came in this order.

1. **The machine's CPU.** A split adds three cores of scans and compactions, and a backlog then doubles the reads. Only a lower rate lifted this. Half as many compactions gained nothing.
2. **The collector**, at 1,536 MB and in a backlog. It grew from 0.1 cores a node to between 0.6 and 1.8. More memory roughly halved that.
3. **The rebuild** fetched six partitions at once. One budget of 128 MiB/s for the node lifted the trough, and took a minute.
4. **The rebuilt follower** looked 8 MiB ahead, so fetched rows were dropped and read again. With 768 kB its loops' reads fell from 3,000 a second to about 400. It caught up only after the load had ended.

## Traps

- A split's tour must read the shelf file by file. A store that is opened without `ReadAtRandom` would skip those runs.
- The collector must ask the catalog, or it costs as many reads as all wake-ups. So a file's rows enter the catalog before the file is listed.
- The catalog had 80 bits of a secret hash. Fewer could make the collector drop a live row.
- Older builds cannot follow new locators, and reading a lone signal by its key counts other work. Both need a new format.
- Small rows need a cache of their own, with more slots.

## The size itself

The prototype's fill made its rows up. It wrote 10 million sleepers in 5.1 GB in 65 s, and 20 million ended runs in 90 s. To stand for a week, shrink the caches in
proportion: 20 million with 14 MB of block cache stand for 430 million on a node of 32 GiB.

| | 10 million sleepers [P] | a week [E] |
|---|---|---|
| opening, a checkpoint | under 0.1 s each, with 427 files | Files outgrow their cache of 32,768. |
| loading the catalog | 8 s, beside the loop | It scans all ended runs' locators too, so save it. |
| a split's recount | 82 s | The purge deletes each key singly. |
| a rebuild, at 100 MiB/s | 50 s [E] | 90 minutes for a partition. |
| verifying a backup | 16 s | About half an hour for a partition. |
| a node's scrub, at 8 MiB/s | 53 minutes for five [E] | Four days. |
