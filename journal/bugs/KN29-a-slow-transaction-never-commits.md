# KN29: a slow transaction on a busy key never commits

A test of busy keys found it. One that took 400 ms lost all 57 attempts to a rival that wrote every 50 ms.

**Cause.** Every turn lasts 250 ms, and plain puts and adds take none.

**Fix.** None yet. The leader was made to double the turn of a client that had outlasted one and come back after a conflict, up to 4 s. The slow function then won, but `TestABurstOfRunsUnderALimitIsWorkedOff` no longer worked off its backlog, so that was taken back. The likely reason is that the leader cannot tell a slow function from a turn that is never ended. A client that asks for the time it needs might do better.

**Test.** `TestATransactionEndsBesidePlainPuts` is expected to fail.
