# OY3: deleted large values keep their room

An independent test of full disks found it. **It is open.** On a full disk with values of 50 kB, deleting half of the keys had freed nothing after 12 minutes. Deleting all large values beside many small keys freed only a part.

**Cause.** Values of 256 bytes or more lie in blob files, and one that is alive pins its file. Only the compactions that later writes set off copy the living ones, and a full disk takes no writes. The tidier counts deleted rows, and not their bytes.

**Weighed, and not tried.** Pebble can rewrite a blob file by itself, but panics at any error in that, which a full disk makes likely. To tidy by bytes would have one compaction copy a table's living values before it frees any, and so [fill the disk](OY2-a-compaction-filled-the-disk-for-good.md). A fix must copy a few files at a time.

**Test.** `TestDeletingHalfOfTheLargeValuesGivesRoomBack` is expected to fail.
