# KN26, TY3: a parent and its child wait for each other under a full limit (open)

One of them has the room and waits for a signal. The other would send it, and needs the room first.

**Tried.** Earlier attempts [lent the room at any wait for a signal](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md). [This one](../alternatives/lend-through-endless-waits.patch)
lends it only to a held relative, only if all of the run's waits are for signals and have no deadline, and back to a parent only after that has tried without room.
The count of permits stays within the limit, and both expected failures pass.

**Why it failed.** A signal that comes from a webhook gives the cluster the very same history. The relative then works in the middle of the run, though
nothing would have hung, and the manual promises that a limit of one keeps them apart. `TestAChildDoesNotWorkInTheMiddleOfAParentThatWaitsForAWebhook`
and `TestAParentWithoutRoomDoesNoWork` show that. `TestABusyParentSignalsTheChildThatHasItsRoom` failed too. To wait for longer first only moves the overlap to slower webhooks.

**What was done.** The held run's description names a relative that has its room and waits for a signal (`room_keeper.go`). A child hears of it from the ancestor at which
its notice stops, and a parent asks its first few children. The note lasts for up to four minutes after that wait has ended, if the run is still held.

**Tests.** `TestAHeldChildNamesTheParentThatKeepsItsRoom`, `TestAHeldParentNamesTheChildThatKeepsItsRoom`, and the expected failures
`TestAParentThatWaitsForItsHeldChildsSignalMakesRoom` and `TestAParentThatStoodAsideGetsItsRoomBackWhenItStopsWaiting`.
