# KN29: a slow transaction on a busy key never commits

A test of busy keys found it. One that took 400 ms lost all 57 attempts to a rival that wrote every 50 ms.

**Cause.** Every turn lasts 250 ms, and plain puts and adds take none.

**Fix.** None yet. The leader was made to double the turn of a client that had outlasted one and come back after a conflict, up to 4 s. The slow function then won, but `TestABurstOfRunsUnderALimitIsWorkedOff` no longer worked off its backlog, so that was taken back. The likely reason is that the leader cannot tell a slow function from a turn that is never ended.

In a second try, a client that had lost eight times reserved its keys for up to 5 s, and the leader refused other writes of them as overloaded.
Slow functions then ended, also beside plain puts, and that simulation passed. But an independent test (SX4) showed that 5,000 refused adds a second
fill their client's room for the partition, so its writes of other keys missed their deadlines. That was taken back too, and is kept as
[a patch](../alternatives/reserved-keys.patch). It needs refused writes to wait outside of that room.
Another test (NX1) showed that a slow reader's reservation made a lock expire, though its holder renewed it in time. Both ended with the undoing.

**Test.** `TestATransactionEndsBesidePlainPuts` is expected to fail.
