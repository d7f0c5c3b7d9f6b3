# FE4: a signal with a start missed the fork of a child, and began its work again

Found by an independent test of workflows, on real processes.

**Cause.** Such a signal was never passed on, and found an ended run under the child's id.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). It reaches the fork, and other starts are refused. If the fork ends without reading it, it starts the id's next run.

**Left.** One that a race's loser in the fork has read and given back has lost its start, and is listed if it then stays unread.

**Test.** `TestAStandInHasItsChildsIDUntilItEnds`.
