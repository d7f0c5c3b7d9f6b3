# KO17: a cold cluster that was behind never caught up

Found by a benchmark, in which three nodes fell to a quarter of their load during a rebuild. A pause of 8 s did the same.

**Cause.** Being behind made a step dearer. Followers took a late leader's rows for lost, and executed everything. The backlog stayed in the store, where it was flushed and read again.
Flushes rested and synced file by file while applying waited for them, and each such stall ended the pacing of clients.

**Fix.** [The design](../design/catching-up.md) has each change with its figures. They are from scaled runs, and not from the full size.

**Tests.** `TestFollowersWaitForTheRowsOfALeaderThatIsBehind`, `TestASaturatedPartitionDrainsOnlyABacklogThatWouldSoonBeGone`, `TestAStallDoesNotLetInAllThatClientsHave`,
`TestAFlushThatIsWaitedForSyncsItsFilesSideBySide`, `TestACheckerThatTrailsIsRelievedWhileItHasRoomForRows` and `TestALeaderWhoseEntriesOnlyQueueHasFewInFlight`.

**Cost.** A saturated leader holds pushes and starts from a backlog of 256 on, and lets in fewer than are taken.
