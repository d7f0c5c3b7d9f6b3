# ZZ1: going on from a disk from before a recovery gave out versions and epochs again, or lower ones

Found by a tester of the fix for J5, on real processes.

**How it showed.** A cluster was recovered, lost its disks again, and got snapshots from before the recovery. A second recovery gave out the same versions and the same epoch, so a swap succeeded against another value, and a reader skipped records.
A vouch gave out lower versions, and a session's stale reads were not answered.

**Cause.** A recovery leapt by 10¹² for each recovery that the layout counted, and a directory that is put back forgets that count. A vouch leapt by the time since the disk's last entry, which knew nothing of the 10¹². The shown index had it too, through the log's own.

**Fix.** Two histories from one disk share nothing but the clock, so both leaps now go to a mark that rises with the time.

- The counter's mark is the time in microseconds less thirty years, so that one fast clock [does not spoil the next restore](two-histories.md#counters). Once a restore has taken the counter to the time, the mark is the time itself.
- The shown index goes to the time, and leaves out what recoveries have added to the log's own.
- If the clock is behind the state, or the mark has been passed already, the old leap is added. For each recovery that the layout counts and the heir has missed, 10¹² is added too. So a recovery that the layout knows of is still passed with a wrong clock.

**Test.** `TestADiskFromBeforeARecoveryGivesOutNoNumberAgain`. `TestARecoveryThatTheLayoutCountsNeedsNoRightClock` has clocks that are an hour off.

**Cost.** A field in the partition's head, within format 3. After a recovery or a vouch, versions and tokens have 15 digits or more. In a restored cluster, a clock that is fast at a leap spoils a restore until that time has come, and no longer only in the first twelve days.
A recovery from a disk that has missed a vouch now needs a clock that is ahead of that vouch's, where it had eleven days to spare.

**Still open.** Where the 10¹² is still added, the numbers are eleven days beyond the mark, and a disk from before that cannot know it. The new half of a split can count such a missed recovery too. Leaving the addition out would make two recoveries in a row
depend on the clocks of two heirs, which is the likelier fault. `TestADiskFromBeforeTwoRecoveriesInOneGivesOutNoNumberAgain` is expected to fail.

A running client that has heard of the recovery refuses nodes whose directory has not. It cannot tell them from nodes that were given up, so that stays, and the runbook says to restart such programs. The Go client's error still does not give that reason.

A tester of this fix found that the open case is wider. After the 10¹² has been added, two recoveries from one later disk give out the same versions, as they did before the fix. By reading, a first heir whose clock is over eleven days fast is no longer passed by a second that has missed its recovery.
