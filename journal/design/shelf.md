# Sleeping runs on a shelf

[A prototype](cold-prototype.md) showed that compactions copied each sleeping run again and again, and that three quarters of a fetch was Pebble's iterators. It put
sleepers into segments of their own, with a catalog in memory. This entry has what the product does differently, and why.

## The files

A flush of format 13 writes the live rows of the table of runs to one more [segment](segments.md), if they have 16 KiB together. Values of under 32 bytes stay in Pebble.

| what | key | value |
|---|---|---|
| a locator | the run's | `locatorMark`, the segment's number, and a zero |
| a row of the shelf | `FF 't' FF`, the segment, 31 bits of the key's xxhash, the key | the run |
| the catalog's head | `FF 'c'` | the table, a secret of 16 bytes, the next shard to fold, the last row's number |
| a shard's image, and its changes | `FF 'c'`, the shard, and 0 or a rising number | entries of 14 bytes: 80 bits of a name, and a segment or 0 |

The locator is the truth, and everything that follows locators reads the shelf. The head says which table is shelved, so no option can hide it. The catalog and the
directories only spare reads. Rows are ordered by a hash so that a file's directory takes 12 bytes for a block, and no keys.

## Loading the catalog

| option | verdict |
|---|---|
| Scan the locators, as the prototype did | 8 s for 10 million sleepers [P], but it passes all ended runs too. |
| A second row in Pebble for each sleeper | Not built. Its keys are random, so compactions would rewrite all of them every 16 flushes. |
| Lists of names and departures in the shelf's own files | Not built. A segment is durable before its batch, so a crash would leave departures that never happened. |
| A copy of the memory, now and then | Not built. It needs the whole catalog in memory, which the budget does not promise. |
| For each shard an image and its changes, in the locators' batch | Chosen. |

Each byte of changes pays for four bytes of new images. A fold reads the disk and not the memory, so it works for a shard that is over the budget. A split's child and an
installed snapshot load as a restart does. `Verify` compares the saved catalog with the locators.

A name has 88 bits of a keyed SHA-256. The prototype's hash could not be saved, and its 80 bits would have met a collision once in 100,000 years at the target's size. Its 24
bits for a segment would have run out after 194 days of one flush a second.

## What it gains by itself

`go test ./internal/storage/store -run XXX -bench Waking -sleepers 1000000`, with 4 MB of block cache and the files in the system's. It is one run on crowded cores, so trust the
counts more than the times. The floor is one read of 0.5 kB, 5 µs and 8 bytes of memory.

| | reads for a get | its kB | µs | bytes compacted for a row | on disk | in memory |
|---|---|---|---|---|---|---|
| rows in Pebble | 1.07 | 6.0 | 83 | 338, and growing with the store | 375 | |
| the shelf | 1.00 | 4.2 | 5.8 | 29 | 432 | 20.0 |
| with room only for directories | 1.95 | 11.0 | 39 | 29 | 432 | 1.4 |
| with no room | 2.21 | 12.2 | 114 | 29 | 432 | 0 |

A lone node on 8 million real sleepers in two partitions, with its files dropped from the system's cache, had the catalog within 2 s and was ready within 3.4 s. It read 140 MB for that.
The catalog took 161 MB, and the process 905 MB and 894 descriptors. 50 million have not been run. In proportion they take 28 GB of disk and 1.0 GB of catalog.

`cold-faults.json` at a quarter of its rates passed its audit, with 1.00 reads for an undisturbed wake-up. The host took 23% of the machine, and the load collapsed from
the split on, so that run has no times. It had blocks of 3 KiB.

A lone node with 3 million sleepers, a sixteenth of the caches of 8 GiB, 5,000 wake-ups and 300 bookings a second passed its audit, but **did not keep up**. It shared four
crowded cores with its workers and its load, and the host took 11% of the machine. A wake-up took 1.35 reads, and the p99 was 22 s. It ended no booking from second 32 to 36,
for which [a later test](../bugs/shelf-under-test.md) found two causes.

## What it costs

**Disk.** A real sleeper takes 561 bytes with all of its rows, where it took 443 to 453. It has a locator and an entry besides, its key shares no prefix with its neighbour's, and
small blocks compress worse. These are the bytes of a run in one real file, and of a block:

| KiB in a block | 3 | 4 | 6 | 8 | 12 |
|---|---|---|---|---|---|
| MinLZ | 472, 2,291 | 456, 2,825 | **435, 4,001** | 423, 5,260 | 412, 7,812 |
| Zstandard | 402, 1,953 | 383, 2,376 | 362, 3,337 | 350, 4,347 | 335, 6,358 |

The first choice was the prototype's 3 KiB, which made a sleeper 607 bytes. Zstandard would save 73 more, and bring 50 million from 28 GB to 24.4. But on a real file it took 11 to 14 µs to write a run
where MinLZ took 1.4, and 22 to 39 µs to read a block where that took 3 to 4 (10 to 22 with a decoder that is kept). Each run that merely waits through one flush would pay too, on nodes that are short of CPU.

**Scans.** In the order of ids, each sleeper is a read. A search by prefix pays that, through Pebble's block cache, so that a fetch can warm it. A split's tour and the sums of
a replica's rows go file by file instead. Without its shard in memory, a tour or the collector asks a locator for each row.

## What went wrong on the way

- The prototype's files had Pebble's older format of rows, whose blocks are simple to decode. That writer keeps channels in a pool, and ends any process that uses it both inside
  and outside `testing/synctest`. The shelf has the columnar format, like every other file.
- The sums of a replica's rows were first made in the order of their keys, which would have taken an audit one read for each sleeper.
- Each shard was read with an iterator of its own, which took half of the model test's time. Small shards share one.
- A search gets each run that it scans. A directory passes by the block cache, so the loop would have read each of those again. A get takes the row that the scan is at.

## The checks

A strict store compares each answer of the catalog with the locator. The simulator gives a store 0 bytes, 256, 1 KiB or 1 MiB for it, and loads half of the shards in each flush.
The store's model test and its tests of power cuts compare the whole catalog with the locators.

| planted bug | the simulator | the model test |
|---|---|---|
| A row that has left the shelf stays in the catalog. | seed 2 | fails |
| Loading leaves out the changes. | seed 2 | fails |
| A shard that is not in memory passes for empty. | seed 2 | fails |
| A tour skips the shelf. | seed 3, once its audit checked the counts of runs | fails |
