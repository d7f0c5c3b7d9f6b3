# KO41: runs at the front of a Go worker's line could wait for over a minute

A test of bursts found it, and two leads beside it.

**Cause.** The line was served only from its end, and under a lasting load it is never empty.

**Fix.** One admission in eight is from the front, so nobody waits more than eight times as long as in a plain queue.

**Cost.** While a line stands, up to one call in eight more asks its home again. That was not measured at full size.

**Left.** A frozen near worker's parked claims may still get a turn at a full window, and those runs wait for its lease to end. To pass over a worker
that has not followed its last answer would also starve a sound one which has ended its extra claims (`TestANearWorkerThatIsBehindGetsATurnAtAWindowThatFarOnesWouldFill`).
Python's rate on a far busy key was not looked into.

**Test.** `TestALineThatNeverEndsKeepsNobodyForGood`.
