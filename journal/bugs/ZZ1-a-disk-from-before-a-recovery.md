# ZZ1: going on from a disk from before a recovery gave out versions and epochs again, or lower ones

Found by a tester of the fix for J5, on real processes.

**How it showed.** A cluster was recovered, lost its disks again, and got snapshots from before the recovery. A second recovery gave out the same versions and the same epoch, so a swap succeeded against another value, and a reader skipped records.
A vouch gave out lower versions, and a session's stale reads were not answered.

**Cause.** A recovery leapt by 10¹² for each recovery that the layout counted, and a directory that is put back forgets that count. A vouch leapt by the time since the disk's last entry, which knew nothing of the 10¹². The shown index had it too, through the log's own.

**Fix.** Two histories from one disk share nothing but the clock, so both leaps now go to a mark that rises with the time.

- The counter's mark is the time in microseconds less thirty years, so that one fast clock [does not spoil the next restore](../design/two-histories.md#counters). Once a restore has taken the counter to the time, the mark is the time itself.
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

The proof does not cover two *different* disks from after a leap by a wrong clock. While their numbers are beyond the mark, each gains only the time since its own last entry, so the newer disk can get the lower numbers.
To order them, a partition would have to stay ahead of the time for good. Disks from before that leap would then be unsafe for good too, where now they are safe once the time has caught up.
`TestANewerDiskFromAfterALeapByAFastClockGivesOutNoLowerNumber` showed it (ZZ1b).

A middle way was worked out, and not built. All disks from after such a leap would share a second mark, which starts at the leap's number and rises a little slower than the time, so that the time does catch up.
That orders them. But later leaps would then go further than the layout records, for ten times as long if the mark rises at nine tenths. An heir that had missed those recoveries could give out their numbers again,
even though the directory was never put back, and today that is safe. It would trade one wrong answer for another.

## A second clock, and a wait

That proof is about a rule which must believe one clock and must go on. Neither is needed: the operator is there with another clock, and a refusal is right in both stories.

**Fix.** A recovery, a vouch and a restore carry the operator's time, as a required field. `ClockReading.WaitToLeap` is the whole rule.

- A clock that would leap and is over a second from the operator's is refused, which closes ZZ1. Those are the heirs', all of a vouched group's, and the median of a restore's nodes.
- So is one that is behind the log's last entry, a leap or restore that the layout records, or the time at which the mark reaches the counter. Every disk then leaps to the mark itself, which closes ZZ1b.
- The command waits until each such clock is a second past the time of the order, since a history that has left no trace may have had a clock that was fast by the tolerance.

The leap by 10¹² for a wrong clock is gone, with `blindLeapMs` and `earlierMs`. The layout's `leapt_before_ms` is no longer written or read. It cannot be deleted, since a backup's manifest may have it, and is parsed strictly.

**What the prototype (+78 lines) had missed.**

- It fell back on the node's own clock if the caller sent none, and did not wait out the tolerance.
- Log time runs on by the monotonic clock while replicas wait. After waiting an hour for an hour's error, a vouch would again have leapt an hour beyond the time. Its first leader now goes no further than the clocks.
- It read the time of the last *applied* entry, and not the counter, which a blind leap of format 5 has left days ahead of any stamp.
- Its error said to try again at the time of the disk's last entry. The lost entries were later than that by the same fast clock, so the advice is to wait for as long as the clocks were ahead.

**Test.** `internal/node/leap_test.go` has whole nodes: a fast clock, clocks at both ends of the tolerance, and the versions of ZZ1b. `TestARestoreIsRefusedUntilMostClocksAreRight` has the restore.
`TestLogTimeIsNotAheadOfTheClocksAfterAVouchHasWaitedForThem` has only the clock. A test on whole nodes passed without that fix, probably since a rebooted leader applies its last entry only after the election, and counts from there.
The two tests that were open, and the other stories of `internal/core/view/leap_test.go`, now put each leap to the real rule, and mend a clock only when refused. Those marked `!` leap by a fast clock all the same.

**Cost.** Each command takes up to a second longer with right clocks. A wrong clock must be set first, and a partition whose log time ran a day ahead waits for a day.

**What is left.** If the operator's clock was just as wrong, and every disk that knew of it is gone, the proof holds. So it does for clocks that were fast only after the surviving disks' last entry. The commands say so before they act.
