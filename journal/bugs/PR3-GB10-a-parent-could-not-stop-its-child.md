# PR3, GB10: under a full limit, a parent could not stop the child that had its room

Found by independent tests of limits. A parent's time-out on its waiting child never struck (PR3). Under a limit for each key and one for
all, a busy parent never got its room back (GB10).

**Causes.** A parent needed room for any step, even to decide a race. A third run took the parent's permit for its key, and waited with it
for the child's.

**Fixes.** A parent that stays held is claimed without room, and leaves its worker at the first step that does work (`roomless.go`).
So the child keeps the room, and the two never overlap. A busy parent asks for its key's permit again before it returns it.

**Wrong guess.** [To hand the room back](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md) let the parent work in the middle of its child.

**Cost.** A parent with unfinished children that is held for half a second is replayed once more for each piece of news.

**Other branches.** At first it was not claimed while a call or a commit was open, and it stopped at one branch's work even if another could win.
Such a step now stays put off until there is room, as in a back-off, so no SDK had to change. `TestATimeOutStrikesBesideAStepThatWaitsForRoom`
shows that, and `TestABranchsStepWaitsForRoomWhileOtherBranchesGoOn` has each SDK do it.

**Other steps, in format 14.** The whole run still stopped at a branch's sleep, timed wait, value, child or first step, which not every worker can have put off.
But every worker repeats a step that is too early. So that is the answer while another branch stands just behind a time-out. A branch that has ended with
its sleep looks the same, so this lasts for five seconds of a hold. `TestATimeOutStrikesBesideAStepThatCannotBePutOff` shows it, and
`TestATimeOutStrikesWithoutRoomBesideABranchThatReadsTheTime` has each SDK do it.

[Timers have since ceased to need room](TY17-TY18-time-outs-without-room-were-lost.md), and the five seconds count from each piece of news.

**Left.** A worker that takes longer than that between two branches' steps. And a run is not claimed without room while a lost worker's call may be open, for which `TestATimeOutStrikesWithoutRoomBesideACallThatWasLeftOpen` is expected to fail.

[Its first form](WX1-WX2-WX5-WX6-regressions-of-limits-crashes-and-jobs.md) allowed too much.

**Tests.** `TestAParentStopsItsChildWithoutRoom`, `TestAParentWithoutRoomDoesNoWork`, `TestABusyParentGetsItsRoomBackUnderTwoLimits`.
