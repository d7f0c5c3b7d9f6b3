# A child that had replaced its parent waited for itself

Found by the fuzzer's first seed, as a remnant that was still on the agenda four hours after all runs had ended. No release had it.

**Cause.** A run that takes another's place gets a remnant, which waits until that one's terminated members have left. A child that replaces its parent, or any run above it, is one of those members,
and stays a member for its remnant. So it never left, and the compensations of the runs above waited for ever.

**A wrong guess.** Remnants look at each other once a second, and the fuzzer ends with two leaps of the clock. So it seemed a chain of three, and a fault of the check. Further seconds ended no member, and the rows showed the circle.

**Fix.** The wait has no bound only while the remnant's own run is live, since its compensations depend on it. Every run in such a circle has ended, and an ended run waits as long as for a stray call.

**Left.** If the order to the replaced run's children takes longer than those 20 s, and the new run has ended by then, the new run's parent does not wait for their calls.

**Test.** `TestARefundWaitsNoLongerThanStrayCallsForAChildThatHasReplacedItsParent`.
