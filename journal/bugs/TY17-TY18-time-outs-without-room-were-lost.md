# TY17, TY18: under a full limit, two kinds of time-out never struck

Found by an independent test of [the fix of PR3](PR3-GB10-a-parent-could-not-stop-its-child.md), by reading and then on real processes.

| id | how it showed | cause |
|---|---|---|
| TY17 | A deadline of two sleeps never struck. | Any timer in a branch needed room. |
| TY18 | Up to 44 of 3,000 parents hung with a deadline that had fired. | Two napping branches used up the five spare seconds of a hold, and their next repeat used up the deadline's news. |

**Fix.** In a race that has begun, a timer needs no room. Two sleeps are then the same as one long one, and a branch that sleeps again holds up nothing.
A new race still needs room, so no time-out begins beside work that could not begin, which was [WX1](WX1-WX2-WX5-WX6-regressions-of-limits-crashes-and-jobs.md).

**The five seconds stay** for a value, a child's start and a branch's first step, which need room and which not every worker can have put off.
They now count from each piece of news, so a late time-out has as long as an early one.

**Not chosen.** To spare the hold beside any branch that is between steps. A branch that has ended looks the same, so each fan-out under a limit would pay five seconds of repeats.

**Cost.** A timer that begins without room runs while another branch's call waits for room, and may beat it, as one that had begun earlier always could.

**Tests.** `TestADeadlineOfTwoSleepsStrikesWithoutRoom`, `TestATimeOutThatFiresLateInAHoldWithoutRoomStrikes`, and for each SDK
`TestATimeOutStrikesWithoutRoomBesideABranchThatSleepsAgain`. The test that a second sleep waits for room now holds for format 13 only.
