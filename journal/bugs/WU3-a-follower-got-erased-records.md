# WU3: a follower that began after an erasure got the erased records

A reading of the Go driver found it, and a client 200 ms from its node showed it. TypeScript had it too.

**Cause.** A new follower joined another's read, whose answer was already on its way.

**Fix.** A follower's first read is its own, and does not wait. It shows that nothing from its offset on was gone when it began. Later reads are shared as before.
That costs one round trip for a follower that resumes at a stream's end.

**Test.** `TestAFollowerThatBeginsAfterAnErasureSharesNoEarlierRead`.
