# The raise missed an older child whose parent had been forked

A review of [the fix of KN13](KN13-older-children-and-late-forks.md) suspected it, and a test of the views showed it. The fork's cancel did not reach
a child from format 5, which could then pay after the refund.

**Cause.** The child asks its first parent for adoption, and only that run's row led on to the fork. The row is gone once the id is reused, or the
retention is over.

**Fix.** The fork's own row in `heirs` is asked too (`adoption.go`).

**Left.** A fork forgets its source when it continues as new, so after that nothing leads to it. Nor does that row name the source's earlier generations.
"the raise reaches the child of a fork that has continued as new" (a test until format 13) is expected to fail.

**Test.** `TestTheRaiseReachesTheChildOfAForkWhoseSourceIsGone`.
