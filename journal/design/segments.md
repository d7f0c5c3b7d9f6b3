# Segments

Finished runs, stream records and the change log are most of a partition's bytes, and never change. As rows of Pebble they were
rewritten by compaction after compaction, and a day at the peak would have split five partitions into about 80. They now lie in
files that no compaction touches. All of this is beneath the store's API, so the views' rows, the digest and the work of an entry are as they were.

## The options

Only the last was built. The others were weighed from Pebble 2.1's source.

| option | for | against |
|---|---|---|
| Files of our own, with offsets in Pebble | The cheapest writer. | Crash safety, checkpoints, clones, the scrub and two caches would all be written again. A rewrite changes every locator, and so races with the loop. |
| Pebble's blob files | They are in use already. | Each table lists the blob files that it points into. Runs' ids are random, so after a week each of thousands of tables would list tens of thousands, or compactions must gather the values again. Pebble's own rewrite panics at any error. A compaction still pays for each record's key. |
| **Ingested sstables, in a key range for each flush** | The manifest, checkpoints, caches and checksums come from Pebble, and there is no new kind of file. | A writer that costs 0.2 µs a row, and levels that Pebble sizes wrongly (below). |

## The design

- **`Archive`** marks one row: an ended run, a replaced one, or a chunk of a long history. **`Append`** adds a row to a *series*, such as a stream.
  It copies the row into a block and finds its series in a small map, and neither hashes nor sorts the row. An ended run is still hashed, since every start must look for its id.
- **A flush** writes each table's history to one sstable, under the keys `0xFF 't' table number key`, and ingests it. It then commits its batch, with a
  *locator* for each archived row, or for up to 256 neighbours in a series. Under 16 KiB of history stay among Pebble's rows.
- **A locator names a segment's number, and no offset.** So files can be merged and sifted in the background while no row of Pebble changes.
- **Deleting** is by the row, as before. A flush shortens or divides the locator. If its count and sum of keys show that all go, it reads no segment.
- **The collector keeps no counts**, since a wrong one would lose data. A file names 16 to 32 of its rows. Once a minute the collector looks those up, for at most 64 files
  in vain, and rewrites a file that is over half dead and has stopped dying. It drops a row only after it has looked that up in a durable state. Beyond a table's newest 128 files, it merges those under 4 MiB.
- **A later backup** knows a file by its node, name, size and time of writing, and links it from the backups beside it. A sum from the node would have meant reading everything there each night.

To erase one customer's data, delete the rows and call `rewrite` on the files that had them. Pebble can ingest sstables that lie in object storage.

## Traps

- While Pebble replaces a file, it shows the new version before it publishes the new file's sequence number. By its source, an iterator that is opened in between sees neither file.
  So a read that misses waits for the replacement and tries again, and only then calls it damage.
- Pebble shows a batch before that is durable. Had the collector believed it, a crash could have brought back a locator whose rows were gone.
- A locator first began with one zero byte, and the first test with values that were no Protocol Buffers read a row as one. The mark now has four bytes, and a flush archives any value that has it.
- Segments fill the last level, so Pebble lets the one above it grow, and tombstones stay there. With a retention of 45 s they were 83% of the chores in that level. The tidier now compacts a busy table too, once its tombstones outweigh its files.

## What it costs

`BenchmarkPeak` with 600,000 bookings, in µs of flushes and compactions for each booking on one replica. Each row is one profile on a crowded machine, so a tenth is noise.
The views changed between the first two rows as well. Three replicas and five steps make 0.6 times as much for a step.

| after | µs |
|---|---|
| nothing | 24.7 |
| segments | 22.1 |
| a sort of plain numbers, a filter that is filled in batches, and a batch without room for history | 20.1 |
| the same with flushes of 64 MiB, which was not kept | 20.3 |
| prefetching in the flush's loops, and an anchor at the start of the list of runs | about 14 |

**The goal of 5 µs a step is missed: this is about 8.5.** I had expected segments to bring most of it. But a flush pays by the row, and nine rows of a booking still go through Pebble:
the sleeping run, its locator, its listing, a deadline and its tombstone, an idempotency key, two chores, and shares of a key and of a stream's head and locator.
Five of these are in order of time, and could share locators as records do. Their compactions also still grow with the logarithm of the history.

Growing the hash tables seemed to take 9 s of apply's 92. That was the search which follows, waiting for memory; the growth took under 0.6 s. A busy layer now goes straight to its last size all the same.

These are the bytes of a finished booking, from 727,000 of them on a real node, and from writing 50,000 rows of each kind again.

| | MinLZ | zstd at level 1 | zstd's extra CPU, µs |
|---|---|---|---|
| the run, of which 300 characters are base64 | 446 | 381, or 364 in blocks of 32 KiB | 4.2 |
| two records | 266 | about 236 | 1.7 |
| the change | 16 | 12 | 0.4 |
| Pebble's rows | 138 | about 110 | 1.5 for each time that they are written |
| **all** | **866** | **about 730** | over 7 |

**So the goal of 750 bytes is missed too, by choice.** zstd would reach it for half as much CPU again, and Pebble's build without cgo makes a new decoder for each block that it reads.
`tidewell bench` reported 963 and 1,066 in two short runs. It also counts old rows of sleeping runs that no compaction has dropped yet.
The store had 197 MiB more than the table gives after 816,000 bookings, and 120 to 180 more after 1,248,000.

One node took 3,200 bookings a second for 390 s, with the waits of `day.json`. It used 0.9 cores both in the second minute and in the last.
A backup of its 1.2 GB then took 16 s with `--rate 1000`. The next took 7 s and 48 MB more of the disk.

## What is left

- (Since done, by [shedding](shedding.md).) A split still sweeps every row on the loop, history included, and an ended run costs that 7 µs while its file is in the page cache. Since history no longer causes splits,
  a partition that is split for load can be far larger than before. Dropping foreign locators in compactions would be enough, since the collector then frees the segments.
- A snapshot is still read whole before it is sent, and the scrub's pace is fixed.
- A stream's trim searches on the loop. With a retention of 45 s, its seeks were a fifth of apply.
