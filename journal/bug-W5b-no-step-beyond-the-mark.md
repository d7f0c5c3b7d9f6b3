# W5b: after a leap by a fast clock, a deposed leader's write had the version of a lost one

Found by a review of the limits that the guarantees state.

**How it showed.** A partition was recovered with a clock that was an hour fast. Within that hour a leader was deposed, and then became the heir of its majority. Its last write came back with the version of the lost write that had replaced it.

**Cause.** [W5](bug-W5-a-deposed-leaders-records-are-skipped.md)'s step at a new term stops at the counter's [mark](bug-ZZ1-a-disk-from-before-a-recovery.md), and the leap had left the counter beyond that.

**Fix.** Each term adds at least 250,000, whatever the mark. Every leap already relies on a partition giving out less than a number in each microsecond. That step is a quarter of a second's worth, and an election waits 0.6 s,
so a later leap passes the steps as it does numbers that were given out. The terms between an heir's last entry and its recovery get no such step, since the leap has used up their time.

**Why not the full step.** Ten million is ten seconds' worth. An heir beyond its mark gains only the time since its last entry, so a few elections that it had missed would take the lost counter past its leap.

**Test.** `TestADeposedLeadersVersionsAreItsOwnAfterALeapByAFastClock` fails without this, after a recovery and after a vouch. It also demands that the next version is above the lost one.
`TestTermsFromBeforeARecoveryTakeTheCounterPastNoLaterLeap` and `TestElectionsTakeTheCounterPastNoLaterLeap` guard the other side.

**Cost.** An entry that begins a term can give other numbers, within format 4. After a leap by a wrong clock, each term makes the time in which ZZ1 can happen a quarter of a second longer.
With right clocks, hand-overs that come faster than four in a second just after a leap can take the counter beyond its mark, by up to a quarter of a second for each.

**Relatives.** By reading, a tail that gives out over 250,000 numbers can still reach its successor's while the counter is beyond its mark. That takes over 15 for each request of 16 full entries, and was not reproduced.
