# CB2: in Go, a pop without the codec's key cost the job an attempt

An independent test of payload codecs found it. Such pops made a dead letter of a job that nobody had seen.

**Cause.** `Pop` returned the job under an ordinary lease.

**Fix.** It marks that lease as unseen (`Extend.unseen`), which takes one more commit. To give the job back, as the other SDKs do, would have broken programs that pop and ack a job which no key opens.

A transaction does the same for its pops, after its commit. A `Release` still counts, on purpose. It is the holder's verdict, and the
documented way to make a dead letter of a job that no key opens.

**Test.** `TestAPopWithoutTheCodecsKeyCostsNoAttemptAndCanStillAck` and `TestAPopInATransactionWithoutTheCodecsKeyCostsNoAttempt`.

At first a transaction gave the job back if it could not mark the lease, though `Pending.Get` could still open it (SX3).
It now keeps the lease: `TestAJobThatATransactionOpensAtTheSecondTryIsStillItsOwn`.
