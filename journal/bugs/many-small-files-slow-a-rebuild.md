# Many small files made a rebuild too slow

`make chaos CHAOS_SEED=53` failed: a rewound node took 91 s to rebuild, and 90 are allowed. [The first notes](../design/segments-second-reading.md#seed-53-failed-and-is-open) have the run.

## Cause

A snapshot had about 900 files for 28 MB. The receiver had four streams, and each asked for a file, wrote it, synced it, and only then asked for the next.
So it needed 225 round trips and 225 syncs in a row, and leaders changed more often than that took. A resumed transfer synced the files that it kept one by one.

A table's newest 128 segments were never merged, however small, and the others only once a minute.

## Fix

- Four files of up to 128 KiB share a stream, and one that is being synced takes none. Up to 64 are synced side by side. No more than 16 are asked for at once, which is what a sender of format 5 accepts.
- Kept files are synced 64 at a time, and found through a map.
- Segments under 256 KiB are merged while they are young, and 32 new files bring the collector's round forward.
- An offer is not repeated while its files are being fetched, and a long one only every two seconds.
- The scrub reads a small file once. It had read the footer, the index and the start apart, and paid for 32 KiB each time.

Syncing all files once, at the end, was not tried: the log's syncs would queue behind the dirty pages of a large snapshot.

## Tests

`TestSmallFilesAreSyncedSideBySideAndNotOfferedMeanwhile`, `TestTinySegmentsAreMergedAsFastAsTheyCome` and `TestASmallFileTakesOneReadEvenFromItsEnd`.

`TestLargeSnapshotUnderLoadIsSentOnce` relied on the bug. It needs a transfer that outlasts 128 KiB of writes, and got one from syncs in a row. Its 165 files now came in 0.55 s, and it failed its own
premise. It now also has a slow link, with the same seed, load and limits. `TestOnlySegmentsBeyondTheYoungOnesAreMerged` lowers the size under which a segment is tiny, and expects what it did.

## Seed 53 afterwards

It ran for 120 s on three cores, beside other tests. It installed 29 snapshots, and the last four, of 450 to 630 files, took 2 to 4 s each. **It failed for another reason:** two runs had not ended 90 s after the last fault.
About 60 workers had been started, and runs that were suspected of killing them were still being tried alone. One run had begun the same step over 90 times. That was not looked into further.
A flush also wrote a file for each table, so [small flushes now share theirs](L25-write-buffers-of-many-partitions.md#the-rest-of-it).

With that, the new split and other changes, a second run of seed 53 passed, with 35 snapshots and 7 splits. Nothing had been done about the first run's failure, which stays open.

One idle rebuild of 461 MB of stream records in 181 files took 0.92 s, or 2 s a GB, over the loopback and from the page cache.
