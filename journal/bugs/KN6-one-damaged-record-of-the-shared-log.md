# KN6: one damaged record in a node's shared log could cost all its busy replicas

Known from trials of damaged logs.

**Cause.** Salvage read only the intact end of the log, and could not tell whose notes a damaged write had held.

**Fix.** Each header has a set of the groups in its write and in the one before, in two fields that the shared log did not use and the last release ignores. Other groups read across the damage.
The headers of a damaged end say as much, so that too costs only the groups of those writes. The manifest has a copy, `manifest.copy`, which is saved first and read only by a salvage. It costs one more sync in the background for each segment.

**What is left.** The groups with notes in a damaged write lose those, as they would in logs of their own. A last write whose headers have all rotted cannot be told from one that was never made, so a replica with peers gets it back from them.

**Wrong guess.** Reading all segments without any manifest would do for one fault. But a missing last segment would then pass unseen.
The first fix had that very fault, as an independent test showed (DK4). It turned to the copy even when the manifest had shown a segment to be missing, and the last release leaves the copy stale. The copy is now read only if the manifest cannot be: `TestAnOldCopyOfTheManifestHidesNoMissingSegment`.

**Test.** `TestDamageNearTheEndTouchesOnlyTheLogsOfThatWrite`, `TestADamagedEndTouchesOnlyTheLogsOfItsWrites` and `TestADamagedManifestCostsNoLog`.

## The last write of a lone voter

A lone voter has no peer, and silently lost such a write. Now an empty write, the *seal*, follows each of its writes that has entries, in whichever log took
them, before it answers. Recovery already refuses a log in which an unreadable write has a successor. A rotted seal loses nothing.

| one client's 2,000 puts over HTTP, in turns, on a crowded machine | p50 at `c0b31c01`, ms | with seals | p99 at `c0b31c01` | with seals |
|---|---|---|---|---|
| 1 partition, in its own log | 1.19, 0.75, 0.85 | 0.97, 1.01, 0.91 | 7.4, 2.4, 2.8 | 3.0, 2.6, 4.0 |
| 4 partitions, in the node's log | 0.86, 0.72, 0.85 | 0.95, 1.06, 1.44 | 5.0, 1.9, 2.4 | 3.3, 3.3, 5.1 |

The whole machine had 1.9 s stolen in the first run, and at most 0.2 s in the others. The cost is one more sync and 4 KiB for each write, so it grows with the disk's sync time.
Groups with peers pay nothing, unless they share a write with a lone voter. A prototype had measured 1.2 to 1.8 ms against 1.3 to 1.5.

**Rejected.** A seal in the same sync proves nothing, since a power cut may keep it and tear the write. A seal after the answer leaves a window.

**A trap.** An empty record ended its span, so the manifest would have had a span for each write, and the log's size would have left out half of it. A seal therefore
bears the last entry's term, and joins that span. The readers of formats 5, 9 and 12 pass over such a record, by their code. A build of `c0b31c01` opened the killed
folder of 3,000 sealed puts, and had them all.

**Tests.** `seal_test.go`, and sealed groups in the tests of power cuts and errors.
