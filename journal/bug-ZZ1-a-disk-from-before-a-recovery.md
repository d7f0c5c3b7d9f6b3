# ZZ1: going on from a disk from before a recovery gave out versions and epochs again, or lower ones

Found by a tester of the fix for J5, on real processes.

**How it showed.** A cluster was recovered, lost its disks again, and got snapshots from before the recovery. A second recovery gave out the same versions and the same epoch, so a swap succeeded against another value, and a reader skipped records.
A vouch gave out lower versions, and a session's stale reads were not answered.

**Cause.** A recovery leapt by 10¹² for each recovery that the layout counted, and a directory that is put back forgets that count. A vouch leapt by the time since the disk's last entry, which knew nothing of the 10¹². The shown index had it too, through the log's own.

**Fix.** Two histories from one disk share nothing but the clock, so both leaps now go to a mark that rises with the time.

- The counter's mark is the time in microseconds less thirty years, so that one fast clock [does not spoil the next restore](two-histories.md#counters). Once a restore has taken the counter to the time, the mark is the time itself.
- The shown index goes to the time, and leaves out what recoveries have added to the log's own.
- A number that has passed its mark already gains the time since the state's last entry, in a recovery as in a vouch.
- The layout records the time to which each heir leaps. If the clock is behind the state, or behind a recovery that the heir has missed, some clock is or was wrong. Only then is 10¹² added for each recovery, beyond both of those times.
  So a recovery that the layout knows of is still passed with a wrong clock, and with right clocks no number is ever beyond its mark.

The first version of this fix added 10¹² for every missed recovery, and whenever the mark had been passed. The new half of a split counted such a recovery too. A tester showed that versions were then given out again though all clocks were right (WW2).

**Test.** `TestADiskFromBeforeARecoveryGivesOutNoNumberAgain`. `TestARecoveryThatTheLayoutCountsNeedsNoRightClock` has clocks that are an hour off.
`TestADiskFromBeforeTwoRecoveriesInOneGivesOutNoNumberAgain`, `TestADiskFromAfterALeapByAWrongClockGivesOutNoNumberAgain` and `TestTheLayoutRecordsHowFarEachHeirLeaps` are for the second version.

**Cost.** A field in the partition's head, within format 3, and later two for each partition in the layout. After a recovery or a vouch, versions and tokens have 15 digits or more. In a restored cluster, a clock that is fast at a leap spoils a restore until that time has come, and no longer only in the first twelve days.
A recovery from a disk that has missed a vouch now needs a clock that is ahead of that vouch's, where it had eleven days to spare.
An heir that has missed a recovery now believes any clock that is ahead of that recovery's. If one of the two clocks is off by just the time between them, to within a microsecond for each number given out, numbers can repeat.

A running client that has heard of the recovery refuses nodes whose directory has not. It cannot tell them from nodes that were given up, so that stays, and the runbook says to restart such programs. The Go client's error still does not give that reason.

## What no rule can close

Take disks that are put back twice, with the directory's among them, and go on each time. Nothing of the first history is left, so the numbers of each are a function of the disks and the clock's reading.
With right clocks, the later reading must give the higher numbers. Now let the first clock be an hour fast, and the second be right, a minute later. The second history sees just what it would if it were the first of
two with right clocks, and the first sees what it would as the second of those. So it gets the lower numbers. Random numbers could make the two differ, but not put them in order.

That is also lead 52, for the shown index. A clock that is behind the state has the same effect as a fast one, since the leap must then guess high.
`TestADiskFromBeforeALeapByAFastClockGivesOutNoNumberAgain` is expected to fail.

The proof does not cover two *different* disks from after a leap by a wrong clock. While their numbers are beyond the mark, each gains only the time since its own last entry, so the newer disk can get the lower numbers.
To order them, a partition would have to stay ahead of the time for good. Disks from before that leap would then be unsafe for good too, where now they are safe once the time has caught up.
`TestANewerDiskFromAfterALeapByAFastClockGivesOutNoLowerNumber` shows it (ZZ1b), and is expected to fail.

A middle way was worked out, and not built. All disks from after such a leap would share a second mark, which starts at the leap's number and rises a little slower than the time, so that the time does catch up.
That orders them. But later leaps would then go further than the layout records, for ten times as long if the mark rises at nine tenths. An heir that had missed those recoveries could give out their numbers again,
even though the directory was never put back, and today that is safe. It would trade one wrong answer for another.
