# GO17: One partition that is down takes all of a worker's slots, and so stops the calls of every sound partition

Found by a test of the Go worker from outside. One dead partition stopped all calls.

**Cause.** Calls waited for their home with a slot in hand.

**Fix.** They give it back once the lease is in doubt. A bound on each wait would still let every waiter take the slot in turn.

**Test.** `TestACallGivesItsSlotBackOnceItsHomeIsSilent`.
