# W5b: after a leap by a fast clock, a deposed leader's write had the version of a lost one

Found by a review of the limits that the guarantees state.

**How it showed.** A partition was recovered with a clock that was an hour fast. Within that hour a leader was deposed, and then became the heir of its majority. Its last write came back with the version of the lost write that had replaced it.

**Cause.** [W5](W5-a-deposed-leaders-records-are-skipped.md)'s step at a new term stops at the counter's [mark](ZZ1-a-disk-from-before-a-recovery.md), and the leap had left the counter beyond that.

**Fix.** Each term adds at least 250,000, whatever the mark. Every leap already relies on a partition giving out less than a number in each microsecond. That step is a quarter of a second's worth, and an election waits 0.6 s,
so a later leap passes the steps as it does numbers that were given out. The terms between an heir's last entry and its recovery get no such step, since the leap has used up their time.

**Why not the full step.** Ten million is ten seconds' worth. An heir beyond its mark gains only the time since its last entry, so a few elections that it had missed would take the lost counter past its leap.

**Test.** `TestADeposedLeadersVersionsAreItsOwnAfterALeapByAFastClock` fails without this, after a recovery and after a vouch. It also demands that the next version is above the lost one.
`TestTermsFromBeforeARecoveryTakeTheCounterPastNoLaterLeap` and `TestElectionsTakeTheCounterPastNoLaterLeap` guard the other side.

**Cost.** An entry that begins a term can give other numbers, within format 4. After a leap by a wrong clock, each term makes the time in which ZZ1 can happen a quarter of a second longer.
With right clocks, hand-overs that come faster than four in a second just after a leap could take the counter beyond its mark. That was [NN2](NN2-quick-terms-outrun-the-time.md), and a leader now waits instead.

## Two more ways to the same numbers (lead 66)

Both were suspected from reading. They need a counter within ten million of its mark or beyond it, as in the first ten seconds after a leap or a restore.

**The deposed leader's first entry was stamped no earlier than its successor's.** Both steps stopped at the mark of their own entry's time, so the deposed leader's numbers were the same or higher.
The step now goes by the time of the entry before, which the two logs share, and each term after the first adds 250,000 beyond that mark. So from one state, a later term always begins at least 250,000 higher.
`TestADeposedLeadersVersionsAreItsOwnThoughItsFirstEntryIsStampedLater` fails without that.

**A tail gave out over 250,000 numbers.** One entry of pushes gave out 24,576 before its budget ended, and 16 entries could be in flight. A leader now goes beyond four entries only while those in flight have under 80,000 effects.
`TestTheEntriesInFlightGiveOutFewerNumbersThanATermAdds` fails without that. It counts the pushes in flight, and plays no recovery.

**Cost.** An entry that begins a term near the mark gives other numbers, which changes the format. A partition that has had no entry since a leap takes only the least step at its next election.
A partition with a distant majority commits about 80,000 effects in a round trip, or four entries if that is more. That was not timed.

**Numbers that no effect shows.** Pops, messages and timers take numbers too, and a tester estimated that six entries of pushes and ten of pops would give out 267,000. That was not reproduced.
So while the step would be cut short, a leader keeps to four entries in flight whatever they hold. `TestNearTheMarkFewEntriesAreInFlight` fails without that. It costs latency where the majority is distant, for about ten seconds after a restore or a leap,
and for as long as a wrong clock has left the counter ahead. That four entries stay below 250,000 rests on the 24,576 that one was seen to give out, and is not proved.
