# H13: a fork lost a child's result

Found by the review of the whole system at `83aab9c`.

## How it showed

A child completed, and its retention ended. A fork of its parent then failed its wait with `not_found`.

## Cause

A fork copied the history, but not the rows in which a parent keeps its children's ends. The end of the source deleted those, and the fork asked the child only when it came to the wait.

## Fix

A fork takes over the ends of the children whose starts it copies, and follows the others at once. An end is on a tape, so a large result is handed over without being read. A run keeps these rows until it is replaced or removed, so a run that has ended can be forked too. A start that uses an existing run learns that run's uid, from the message that searches for cycles.

## Test

`TestAForkGetsTheEndOfAChildThatIsLongGone`, `TestAForkFindsASharedChildThatHasForgottenItsSource` and `TestAForkTakesOverAFullHistoryOfChildrenWithinItsBudget`. `TestTheResultsOfChildrenAreForgottenOverManyEntries` needs more children than before, since a large result is now deleted unread.

## Cost

Format: the rows of children have changed. A run's children's results take disk for its whole retention, its removal reads its row, and the start of a child does one more look-up. Speed was not measured.

## Relatives

A fork of an ended run, a child that ends after the fork, and a start that used an existing run are all in the tests.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, a fork while the answer to a child's start was on its way broke the fix: see [A1](A1-fork-while-an-end-is-on-its-way.md). A fork after a raised retention and restarts held. With the fix taken out, its test fails.
