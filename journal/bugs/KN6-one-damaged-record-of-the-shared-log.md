# KN6: one damaged record in a node's shared log could cost all its busy replicas

Known from trials of damaged logs.

**Cause.** Salvage read only the intact end of the log, and could not tell whose notes a damaged write had held.

**Fix.** Each header has a set of the groups in its write and in the one before, in two fields that the shared log did not use and the last release ignores. Other groups read across the damage.
The headers of a damaged end say as much, so that too costs only the groups of those writes. The manifest has a copy, `manifest.copy`, which is saved first and read only by a salvage. It costs one more sync in the background for each segment.

**What is left.** The groups with notes in a damaged write lose those, as they would in logs of their own. A last write whose headers have all rotted cannot be told from one that was never made. `TestALogIsRefusedIfTheHeaderOfItsLastWriteHasRotted` shows that, and is expected to fail.

**Wrong guess.** Reading all segments without any manifest would do for one fault. But a missing last segment would then pass unseen.
The first fix had that very fault, as an independent test showed (DK4). It turned to the copy even when the manifest had shown a segment to be missing, and the last release leaves the copy stale. The copy is now read only if the manifest cannot be: `TestAnOldCopyOfTheManifestHidesNoMissingSegment`.

**Test.** `TestDamageNearTheEndTouchesOnlyTheLogsOfThatWrite`, `TestADamagedEndTouchesOnlyTheLogsOfItsWrites` and `TestADamagedManifestCostsNoLog`.
