# W8: a node of the true side stopped its replicas because its saved layout was a little old

Found by `TestANodeWithAnotherHistoryStopsAndHarmsNoOther`, which failed once in three runs of the whole suite.

**How it showed.** A cluster grew from one node to three, and all were killed at once. The first came back with an old folder. One of the other two halted too, so the true side had no majority.

**Cause.** That node's layout still had the groups as growing from one voter. Any node of such a group halted at the sight of another history, though only the first can have been the lone voter.

**Fix.** A node that a group only grows onto does not halt for that group.

**Test.** `TestANodeThatAGroupOfOneGrowsOntoDoesNotHalt`. The test that showed it is unchanged. A second reader found no hole by reading.

**Cost.** If that growth is itself the wrong history, such a node's replica goes on, as any other on the wrong side does. Two of them are a majority, and can take writes.
