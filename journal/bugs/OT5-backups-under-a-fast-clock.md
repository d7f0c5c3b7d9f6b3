# OT5: one backup under a fast clock deleted all others, and one bad sector could spoil them all

The first was found by an independent test of backups, and the second by a review of the manual's warnings.

**Cause.** The unit named and expired backups by its machine's clock. And every backup linked to the same copy of an unchanged file.

**Fix.** The unit numbers backups, and keeps the last fourteen. A backup never links to the bytes of the one before it, so two copies take turns. That costs up to twice the disk.

**Test.** `TestTheBackupUnitGoesByNumbersAndNotByTheClock` and `TestOneBadSectorSparesOneOfAnyTwoBackupsInARow`.
