# The Raft log's files

A booking waits for the log's sync twice before it has its reservation, and each of 15 replicas on one disk
syncs 500 to 1,500 times a second. So the questions were what one durable append costs, in time and in CPU, and
how a restart can tell a torn write from damage without reading a gigabyte.

## What an append costs

15 logs on one disk, each appending 5,000 bytes every 2 ms for 4 s. The disk is virtual, with ext4 and no
journal. The machine was busy with other work, so trust the order more than the digits. Two runs of each; CPU is
the process's own and includes about 15 µs of pacing. The benchmark is `BenchmarkRivals` in `8e6a466`.

| way to append | p50 µs | p99 µs | CPU µs |
|---|---|---|---|
| Pebble, an entry for each key, synced | 608, 413 | 3,605, 2,323 | 282, 212 |
| a growing file, fdatasync | 506, 434 | 1,507, 969 | 217, 185 |
| a pre-written file, fdatasync | 236, 223 | 930, 615 | 135, 123 |
| the same with O_DIRECT | 248, 200 | 1,409, 816 | 128, 91 |
| the same with O_DIRECT and O_DSYNC, no fdatasync | 266, 190 | 5,933, 506 | 116, 90 |
| **this log** (pre-written, O_DIRECT, fdatasync) | 223, 205 | 4,279, 3,347 | 133, 112 |

Pre-writing is what counts: it halves the latency. O_DIRECT saves a little CPU, and can be set on an open
`vfs.File` with one `fcntl`. O_DSYNC cannot. It would mean going around `vfs.FS`, so that crash tests no longer
saw the real code, for a gain within the noise.

The log's p99 was a surprise. I blamed the zeroing of new segments, and tried steps of 64 KiB in place of
256 KiB, and a sync after each step. Both seemed to help, but the bare file's own p99 moved between 0.5 and 5.4 ms
in the same minute. The benchmark also had all 15 logs change files in the same instant. With their starts
staggered (`8f35501`), three alternating runs gave p99 of 0.7, 2.2 and 4.5 ms for the log, 0.8, 2.0 and 1.1 ms with
64 KiB steps, and 1.1, 1.7 and 2.0 ms for the bare file. That is no clear difference, so the step stayed. It
deserves another look on a quiet disk.

Even so, an append costs about 100 µs of CPU here. At 1,000 a second that is a tenth of a core for each
replica, and the only way to spend less is to append less often.

O_DIRECT has a price: a lagging follower's entries come from the disk, not the page cache, and the loop waits.
A cold read of 1 MiB took 1.0 ms. The newest 8 MiB stay in memory, and one call stops reading after 2 MiB.

## Why a manifest

Pebble's `record` format would have to be read from the start of every file to learn where entries lie. I
weighed two ways to avoid that, on paper only:

- Begin each segment with an index of the whole log. A lost newest segment then looks like a shorter log, unless
  the one before it is sealed, which puts a second sync into a Write. Recycling needs a rename.
- Keep the index in a small file that also names the current segment and the next. It is replaced in the
  background, once or twice for each segment. Any missing or cut file is noticed, and recycling a file is just
  naming it again.

I took the second. The index has one 40-byte span for every 256 KiB or change of term. For a log of 1 GiB the
manifest was 163 KB, and opening it with a cold cache took 143 ms, which includes checking the newest 64 MiB.

Segments are about as large as the log they hold, from 64 KiB to 16 MiB. A new log with three Writes took 5 ms to
make, 1 ms to reopen and 128 KiB of disk. Up to 8 unused segments are kept for recycling.

## Torn or damaged

A Write starts only after the one before it is synced, and every record carries its Write's number. Recovery
follows records as far as they are intact, then looks at every later block of the current and the next segment.

| what it finds | verdict |
|---|---|
| nothing, lower numbers (a recycled file), or pieces of the next Write | a torn tail: dropped whole |
| any header of a Write after the next | damage |
| a file that the manifest names is missing or short, or the manifest is | damage |
| a bad record among the newest 64 MiB of entries | damage |
| a bad record among older entries | not seen by `Open`; `Entries` reports damage |

Three details close holes in that rule:

- Records start on 4 KiB blocks, so a torn write cannot harm a sector that was already synced. Small Writes pay
  for this in space, which is why `BytesAfter` counts disk and not data.
- Each record holds the checksum of the one before. Without that, two torn attempts at the same Write can add up
  to a whole one that nobody made.
- Header checksums are salted. Users choose the bytes in entries, and in a recycled file those bytes lie where
  recovery looks for headers.

**What cannot be told.** Damage to the last Write looks like a tear. So does a disk that silently drops all of the
last few, back to the manifest. `Writes()` is there so that the replica can compare with a count kept elsewhere.

After a failed sync, Linux may keep the pages and call them clean, so syncing again proves nothing. The log stops
at the first error, and `Open` writes the last Write again before it syncs.

## How it was checked

Tests cut the power, or fail, at every write, sync and rename, also during recovery, and compare with a model.
To test the tests I removed eight safeguards, one at a time. Two went unnoticed: the sync of a half-made segment
that is later recycled, and the sync of the folder in `Open`. Each now has a check that fails without it.
