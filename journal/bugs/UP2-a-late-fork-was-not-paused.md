# UP2: a canceled child's fork charged after the refund, if its parent had moved on

Found by an independent test of the fixes of FW1 and FW3.

**Cause.** A parent that had continued as new, was replaced, or had passed its effects to a fork that was gone seemed to have undone nothing.

**Fix.** The first two are [with KN13](KN13-older-children-and-late-forks.md). In the third the fork is now paused too.

**Test.** `TestAForkIsPausedIfItsParentsHeirIsGone`.
