# L36: an outage of all reads was taken for damage

Found by a tester, by reading.

**How it showed.** Every read gave EIO across one reopening, and the error was judged to be damage. A replica then sets its folder aside, and on storage that the nodes share, all might do so at once. Only the judgment was reproduced.

**Cause.** [R1](R1-bad-sector.md) took the sync of the folder for proof that the disk had worked in between. A folder without changes needs no disk for that.

**Fix.** Before a second EIO counts as damage, a new file is written, synced and read. If that gives EIO too, it is the disk that fails, and the replica tries again.

**Test.** `TestAnOutageOfAllReadsIsNoDamage`. `TestAFailedReadIsDamageOnlyIfItOutlastsAReopening` failed every read of the disk, and so demanded this bug. It now fails those of its two files, and demands the same of them.

**Cost.** A replica whose disk never reads again stays down, like one whose disk never writes.

**Relatives.** The probe still took three kinds of failing disk for a working one: see [L49](L49-a-probe-that-proved-too-little.md).
