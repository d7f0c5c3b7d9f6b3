# PR9: a child's fork was not paused after its parent had refunded by a commit

Found by an independent test of the fix of FW3.

**Cause.** The parent went by a flag that only a compensation which is opened or held back sets.

**Fix.** It reads its history too. **Test.** `TestAForkIsPausedIfItsParentHasOnlyCommittedCompensations`.
