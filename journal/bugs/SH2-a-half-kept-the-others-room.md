# SH2: a half of a split kept the other's sleeping runs, and was not split again

An independent test of the storage found it. One half stayed at 14 MiB, of which 7 were its own.

**Cause.** The collector rewrote a segment only if over half of it was dead, which is true of each file in at most one half. History and large values stayed likewise.

**Fix.** A file is rewritten once an eighth of its samples have been shed, and a purge is followed by rewrites of blob files.

**Cost.** After a split both halves copy their share of the history, where one did.

**Test.** `TestEachHalfOfASplitGivesBackTheRoomOfTheOther`.
