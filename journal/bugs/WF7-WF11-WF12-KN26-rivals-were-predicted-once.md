# WF7, WF11, WF12, KN26: limits deadlocked parents with their children

Found by an independent test of workflows, and by a review of the known issues. Runs waited for ever after a concurrency was added,
in a loop of short selects, for an existing run, after a continue-as-new, or under two limits.

**Cause.** Whether a child needs its parent's room was predicted once, at its start, and only for the parent's own limit.

**Fix.** A held run tells those who may wait for it, with a back-off from half a second to a minute, and each judges by its present
state (`held.go`). Notes that expire find circles of limits (`jam.go`). A parent that its worker keeps is taken away between calls.
The predictions stay, since they make room at once in the usual cases.

**Left.** A wait for a child's signal still keeps its room. A run that was held before the raise tells nobody until it is next changed.

**Tests.** `TestAParentMakesRoomWhenAConcurrencyIsAddedLater`, `TestARunMakesRoomForAnExistingOneWithItsKey`,
`TestABusyParentMakesRoomBetweenItsCalls`, `TestTwoLimitsDoNotJamEachOther`.
