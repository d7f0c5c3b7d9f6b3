# A stand-in that had continued as new lost its own signal

Found by the fuzzer, as a signal's row that was left at the end of seed 24 of `TestWorkGoesOnAcrossARaise`.

**What happened.** A fork stands in for a child, so signals for the child's id go to the fork. The fork continues as new, and a commit of it then signals that id, as code does that knows its first id.
The commit was recorded with the signal as accepted. The signal was neither read nor listed.

**Cause.** A step whose effects may reach its own run saves that first, and loads it again afterwards. `mayBeReachedBy` took only a run with `predecessors` for a possible stand-in, and a continue-as-new clears those.
So the step's older draft overwrote the row that had the mailbox.

**Fix.** From format 13 on, any later generation counts too. That costs one more save for a commit that signals. To remember that a run stands in would need a field, which the forks of format 12 would lack.

**Tests.** `TestAStandInThatHasContinuedGetsItsOwnSignalToItsSource`. The fuzzer also demands, as it goes, that each signal lies in some mailbox.

**Two faults of the fuzzer came up with it.** `-trace` checked the rows more often, which drew other filters, so a traced seed was another trial. And a signal that a loser's compensation had read after the win counted as read for good,
although the join rightly gives it back (seed 55).
