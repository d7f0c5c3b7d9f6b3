# TD5: a run under a stand-in's id refunded before that one's charge

Found by an independent test of format 14's rules for runs, on real processes. Format 13 has it too.

**Cause.** The new run inherited what the id's own row had left, and not what its fork had.

**Fix.** It inherits from the last stand-in, and the id is free only once that has ended.

**Test.** `TestARunUnderAStandInsIDWaitsOutThatOnesCall`.
