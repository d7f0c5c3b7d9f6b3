# OY3: deleted large values keep their room

An independent test of full disks found it. On a full disk with values of 50 kB, deleting half of the keys had freed nothing after 12 minutes. Deleting all large values beside many small keys freed only a part.

**Cause.** Values of 256 bytes or more lie in blob files, and one that is alive pins its file. Only the compactions that later writes set off copy the living ones, and a full disk takes no writes. The tidier counts deleted rows, and not their bytes.

**Fix.** From format 14 on, Pebble rewrites the emptiest blob files one at a time, once a table has gone quiet or the disk is nearly full. There the tidier also counts the bytes
that tombstones may free. See [giving room back](../design/giving-room-back.md).

**Tests.** `TestDeletingHalfOfTheLargeValuesGivesRoomBack`, and the others of `store/blobs_test.go`.
