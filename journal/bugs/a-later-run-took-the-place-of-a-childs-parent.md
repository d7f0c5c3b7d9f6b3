# The next run of a parent's id took its place in a child that it only used

Found by seed 34653 of `TestFamilies`, as a loser that overtook a child's call. No refund was early: the child's row named the wrong parent.
But a fork of that child was then adopted by the later run and went on, though its real parent had failed.

**Cause.** A follower with the same id and another incarnation was taken for the next generation, and replaced the earlier entry, even the parent's.

**Fix.** The parent's entry stays.

**Test.** `TestTheNextRunOfAParentsIDDoesNotAdoptTheForkOfAChildThatItOnlyUses`.

Seed 34944 was the trial's own mistake. A deletion rightly freed a signal's key, and the id had a new run before the trial next looked. It now looks after each entry.
