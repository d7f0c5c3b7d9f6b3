# A node that woke from a freeze could let a Python call begin after a terminate

An independent test of the Python SDK saw a call begin 2.2 s after its terminate, once, while nodes were being paused. That may have been GO15.

**Cause.** The node checked that its word from home was fresh, and then gave the process 750 ms from a later reading of the clock.
A freeze between the two was not noticed. This was found by reading, and was not shown on processes.

**Fix.** The time counts from that word.

**Test.** `TestARemoteCallIsNotClearedOnWordFromBeforeAFreeze`.
