# KN29: a slow transaction on a busy key never commits

A test of busy keys found it. One that took 400 ms lost all 57 attempts to a rival that wrote every 50 ms.

**Cause.** Every turn lasts 250 ms, and plain puts and adds take none.

**A wrong fix.** The leader doubled the turn of a client that had outlasted one. It could not tell a slow function from a turn that is never
ended, and `TestABurstOfRunsUnderALimitIsWorkedOff` no longer worked off its backlog.

**Fix.** After every eight conflicts, the client asks to reserve its keys for twice the time that it has needed (`Query.reserve_ms`). The leader lets the
writes on their way finish, answers, and refuses other writes of the key as overloaded, which every SDK retries. A key is reserved for at most
5 s, and then not for as long again or a second. So a crowd gets few reservations, and its other readers take turns as before.

**Left.** A function that needs over 5 s, writes that come by the relay, TypeScript, and Python's transactions outside of steps.

**Test.** `TestATransactionEndsBesidePlainPuts`, `TestASlowStepEndsBesideAQuickRival` and `TestAReservedKeyKeepsOtherWritersOutForAtMostHalfOfTheTime`.
