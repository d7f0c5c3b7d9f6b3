# BH1: a backlog left a small node no room for garbage

Found by a benchmark on nodes of 1.5 GiB, which [collected ever more often](../design/collector-share.md#a-node-that-is-behind-at-its-limit) once they were behind.

**Cause.** No cache gave way as a backlog filled the heap. And a node that was only behind set off the tight goal that is meant for floods, so it collected early whatever room it had.

**Fix.** After each cycle, the cache of rows gives up what the garbage lacks of a sixth of the memory, or of 192 MiB. It keeps a quarter of itself, and grows again afterwards.
Where a limit bounds the memory anyway, the tight goal leaves that room too. A small node also prepares fewer pages ahead of its heap.

**Tests.** `TestACacheGivesWayToABacklogAndGrowsAgain`, `TestATightGoalLeavesTheRoomOnlyBelowALimit` and `TestACacheThatGivesWayFreesThatMuchAndIsNeverWrong`.
An overloaded process of 512 MiB had room for 81 MiB of garbage before, 74 with only the cache's part for a quarter of the memory, and 138 to 146 with all, in three runs. Before the last of those changes it had 141 and 122.

**Cost.** A smaller cache adds reads, which [can cost as much as the cycles that it saves](../design/catching-up.md). In a flood, a node comes nearer to its limit.
