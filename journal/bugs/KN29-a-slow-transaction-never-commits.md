# KN29: a slow transaction on a busy key never committed

A test of busy keys found it. One that took 400 ms lost all 57 attempts to a rival that wrote every 50 ms.

**Cause.** Every turn lasted 250 ms.

**Fix.** In part. The leader doubles the turn of a client that has outlasted one and comes back after a conflict, up to 4 s. Rivals wait that long. A function that takes longer, or is in Python, can still lose without end, and so can any against plain puts and adds, which take no turns.

**Test.** `TestASlowFunctionGetsATurnThatIsLongEnough`.
