# TH4: deletes of small keys filled a nearly full disk, and stopped its replica

An independent test of the fullest disks found it, with 900,000 keys under scattered names and 24 MiB that another program had left free.

**Cause.** Deletes had no pace, though each writes a tombstone and a change. The tidier left a table alone while it was written to, and the ballast went only after a replica had stopped.

**Fix.** Deletes have [a pace of their own](../design/full-disks.md), which falls with the room. On a nearly full disk the tidier does not wait for quiet, and goes by one tombstone in 32 rows.
The ballast goes when a 16th of the headroom is left. In that test no replica stops, and the deletes take about three minutes.

**Left.** There it was the ballast that let them end. Tombstones of scattered keys free room only in a compaction of all that they overlap, which does not fit until most rows are gone:
see [giving room back](../design/giving-room-back.md). Without enough ballast the deletes slow to a trickle, which would still fill the disk in the end.

**Tests.** `TestDeletesOfKeysKeepToThePaceOfATotalShortage` and `TestTheBallastGoesJustBeforeTheDiskIsFull`. `TestDeletingSomeSmallScatteredValuesNeedsLittleRoom` is expected to fail.
