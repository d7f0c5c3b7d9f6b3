# TD10: a refund still waited below a completed grandchild

Found by an independent test of format 14's rules for runs, on real processes. It is what the fix of KO36 had left.

**Cause.** A completed run told only its parent that a termination had spared it. That parent went on counting as terminated.

**Fix.** A member with nothing but spared members left is spared in turn.

**Test.** `TestTheNextRunWaitsForNoChildThatHadCompleted`, at three depths.
