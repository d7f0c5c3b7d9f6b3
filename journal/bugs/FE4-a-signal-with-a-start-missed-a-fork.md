# FE4: a signal with a start missed the fork of a child, and began its work again

Found by an independent test of workflows, on real processes.

**Cause.** Such a signal was never passed on, and found an ended run under the child's id.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). It reaches the fork, and other starts are refused. If the fork ends without reading it, it starts the id's next run.

**Left.** A fork from before the raise gets such a signal without its start, and lists it if it stays unread.

**Test.** `TestAStandInHasItsChildsIDUntilItEnds`.
