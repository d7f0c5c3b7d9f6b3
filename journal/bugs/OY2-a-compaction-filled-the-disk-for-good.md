# OY2: a compaction filled every disk for good

An independent test of full disks found it with plain puts of 160 bytes under random names, on disks of 800 MiB. Nothing could then be read or deleted, and no restart helped.

**Causes.** A compaction of level 0 wrote over 220 MiB before it freed anything, and the headroom was 128 MiB. The store's guard then kept Pebble from removing the output, and an open needs room before it does that. An open that did succeed began the same compaction.

**Fix.** A node counts what its next compactions will write, and refuses data before they would not fit. A store that closes removes the output of a compaction that could not write it. One that opens with too little room serves for up to a minute before it tries again.
To remove all unnamed files before an open was rejected, since the manifest's last edit may not be synced yet.

**Cost.** Small values under scattered names fill less of a small disk. That disk now refuses puts with 345 MiB free.

**Large values** were not counted at first, and a node that overwrote 780 MiB of them on a disk of 3,600 MiB stopped its replica twice in two minutes.
They count now from when 30% of the blob files is dead, or a table nears its bound on those files. Compactions copy from 40% on, but room cannot be made once one is due.
To count them always would cost that room where nothing is copied. Pebble tells their size only by level, so the estimate is too high where several tables have large values.
`TestTurnsCountTheLargeValuesThatACompactionCopies` expected 35 kB of 1.6 MB before.
On a real node with that disk, 3,000 puts a second and a watch window of 2 s, the least free room was 61 MiB before and 236 MiB after, in one run of two minutes each.
Both aim at 360 MiB or more, so some writes still come uncounted. Neither run filled the disk, so the first finding was not repeated. Three pairs of runs with the usual window
showed nothing: the watches' history had both builds refuse puts, with over 350 MiB free.

**Not counted.** The tidying of lower levels after deletes. If that does not fit, the replica stops and opens again. That was not run.

**Tests.** `TestAStoreServesAgainAfterACompactionHasFilledItsDisk`, `TestTurnsKnowHowMuchTheNextCompactionWrites` and `TestADiskIsNearlyFullIfItsNextCompactionWouldFillIt`.
