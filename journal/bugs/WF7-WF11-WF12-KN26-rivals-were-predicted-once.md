# WF7, WF11, WF12, KN26: limits deadlocked parents with their children

Found by an independent test of workflows, and by a review of the known issues. Runs waited for ever after a concurrency was added,
in a loop of short selects, for an existing run, after a continue-as-new, or under two limits.

**Cause.** Whether a child needs its parent's room was predicted once, at its start, and only for the parent's own limit.

**Fix.** A held run tells those who may wait for it, with a back-off from half a second to a minute, and each judges by its present
state (`held.go`). Notes that expire find circles of limits (`jam.go`). A parent that its worker keeps is taken away between calls.
The predictions stay, since [the notices do not replace them](GB1-GB2-GB3-the-predictions-are-needed.md).

**Left.** A wait for a held child's signal keeps its room, since it names no sender.
[To lend it was unsafe](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md).

**Tests.** `TestARunThatWasHeldBeforeTheRaiseTellsItsFollower`,
`TestAParentMakesRoomWhenAConcurrencyIsAddedLater`, `TestARunMakesRoomForAnExistingOneWithItsKey`,
`TestABusyParentMakesRoomBetweenItsCalls`, `TestTwoLimitsDoNotJamEachOther`.
