# Where the views keep their state

Every command reads and writes rows on three replicas, so the store is a node's largest cost. The aim was
50 µs of CPU for a booking on one replica, with no pause over 1 ms on the loop. **Both were missed**: a booking
costs 89 to 131 µs, and 1 in 1,000 to 1 in 4,000 takes over 1 ms. Writing straight into Pebble costs ten
times as much.

The numbers here are those of the first version. [apply-cost.md](apply-cost.md) has what changed since: the layers' trees,
the size of flushed files, a build without cgo, and the cause of the pauses.

## How it was measured

`go test ./internal/storage/store -run '^$' -bench Peak -benchtime 800000x` imitates one replica: about 37 writes a booking in
11 tables, a flush every 16,000 bookings, and a wait of 320,000 bookings before each is settled. Values are a
quarter random. CPU is the whole process's, with the collector, compactions and about 5 µs for making up the
values. Costs grow with the store, so only runs of one length compare. Each number is one run, on a busy
32-core machine on 2027-01-04. Variants in one table ran at the same time, with `GOMAXPROCS=4`.

## The design, against the obvious ones

400,000 bookings. The first two ran earlier than the third, and with `GOMAXPROCS=32`.

| | CPU, µs | on the loop, µs | bytes written |
|---|---|---|---|
| every write straight into Pebble (no WAL, filters, 32 MiB memtable; not committed) | 1,027 | 864 | 7,309 |
| one ordered overlay in memory, flushed as a batch (879e6ba) | 396 | 346 | 2,182 |
| as built | **66** | 38 | 1,053 |

What the last one adds went in together, so its parts were not measured one by one:

- **A layer for each table**, with deleted keys in a set beside the tree, where no scan steps over them.
- **Gaps**: ranges known to hold no row on disk that is still alive. A queue's head is found by jumping one.
- **Iterators that last from one flush to the next**, and lookups by prefix, which use the last level's filters.
- **A cache of small rows** in chunks without pointers, which writes keep up to date.

## Flushing: one batch, or files to ingest

I expected ingesting sorted files to win, since it skips a copy and lets append-only tables skip compaction.
Both are in 79b8c1e.

| | ingest | batch |
|---|---|---|
| CPU, µs a booking (1,000,000 bookings) | 135 | 137 |
| bytes written a booking | 3,076 | 3,163 |
| files at the end | 228 | 122 |
| peak memory, MiB | 632 | 730 |
| bytes written for each byte of 10 kB payloads (1 GB), with blob files | 2.65 | **1.01** |
| the same, without blob files | 3.54 | 3.72 |

An ingested file cannot point into blob files, so large values are written twice. The batch stayed. With 4 GB of
payloads the final code writes 1.20 bytes for each (`-bench Payloads`).

## Tuning

| change | CPU, µs | bytes written |
|---|---|---|
| (ingest, 1,000,000) Snappy / MinLZ / no compression | 135 / **131** / 130 | 3,076 / **2,702** / 6,260 |
| (ingest, 1,000,000) files may span tables / may not | 152 / **135** | 3,625 / **3,076** |
| (ingest, 1,000,000) compact at depth 4 / 8 | 135 / **121** | 3,076 / **2,399** |
| (ingest, 800,000) depth 8 / 16 | **110** / 109 | **1,630** / 1,310 |
| (ingest, 800,000) 10 / 16 filter bits a key | **109** / 109 | **1,310** / 1,329 |
| (batch, 800,000) blocks of 4 / 8 / 16 KiB | 100 / **95** / 96 | 1,747 / **1,676** / 1,638 |
| (batch, 800,000) compactions for dense tombstones on / off | 100 / **94** | 1,747 / **1,521** |

Depth 16 saves writes but cost the loop 5 µs more. Two surprises:

- Files of append-only and queue tables barely overlap, so Pebble never chose them, and level 0 reached 34 to 49
  sublevels, each of which every read visits. Each flush now restates one key at the end of each table it wrote
  (`disk.anchor`). Runs since ended with 2 to 6 sublevels.
- Closing the old iterators in `Finish` took 50 to 85 ms once compactions had made their files obsolete. They now
  close off the loop. The slowest `Freeze` or `Finish` in a run takes 0.06 to 0.23 ms.

## Where it stands

| bookings | CPU, µs | on the loop, µs | bytes written | over 1 ms | slowest | peak MiB |
|---|---|---|---|---|---|---|
| 800,000 | 89 | 53 | 1,461 | 180 | 9 ms | 505 |
| 2,400,000 (machine busier) | 131 | 74 | 2,995 | 2,575 | 43 ms | 552 |

A profile at 800,000 gave, for a booking: 26 µs in the layers and row cache, mostly comparing keys in the trees;
20 µs reading from Pebble; 13 µs in compactions; 11 µs in flushes. About half of the slow bookings fall during or just
after a flush; that turned out to be mostly the collector. Not tried: hash maps for tables that nobody scans, and keeping waiting runs
in memory (200 MB or more).

**Memory depends on the C allocator.** Those peaks include a 128 MiB block cache and were taken with
`MALLOC_ARENA_MAX=1`. In one comparison that gave 496 MiB, glibc's default 831 MiB, and `CGO_ENABLED=0` 645 MiB, all at the
same CPU. An idle store takes 1.2 MiB and 3 goroutines; 200 of them used 0.2 ms of CPU in 3 s.

## Keeping Pebble from ending the process

The tests cut the power at every write, fill the disk at every write, and flip, cut or remove every file. With
Pebble v2.1.7 they found that:

1. It panics if a directory cannot be synced, or a blob file cannot be finished.
2. After a failed manifest write its picture of level 0 is wrong, which panics under `-race`.
3. It points to a new manifest before that file's name is durable, so a power cut can leave a store that won't open.
4. It panics, where it means to report corruption, if a blob file is missing or its footer is damaged.
5. It takes a damaged manifest for a torn one, and opens an older state without a word.

So the first failure is final, and after it nothing on disk changes (`guard.go`); Pebble is not told of the
failures that it cannot survive (`fs.go`); and a marker file counts the flushes. From its source, rewriting a
blob file would panic like (4) on a damaged block, so that is off. The price is that a blob file's space comes back
only when all of its values are gone, or a compaction has copied them. At first that waited until a table pointed into
100 blob files, which filled a disk ([bugs.md](../bugs/bugs.md)). [disk-cost.md](disk-cost.md) has the present rule, and later tuning.

## Digests

A digest is a rolling hash of the writes that were not rolled back, saved with each flush. A hash of the contents
would need each row's old value at every write, which is often a read from disk. Table 0 is left out, since a
replica writes its applied index there whenever it happens to flush. The digest shows that two replicas did the
same things, not that their disks still hold them: checksums do that.
