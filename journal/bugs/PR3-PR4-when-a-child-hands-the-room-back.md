# PR3, PR4: a child handed its room back too seldom, and too often

Found by an independent test of [the fix of TY3](TY3-a-busy-parent-never-got-its-room-back.md). A parent's time-out on a child that waited
for a signal never struck (PR3). A parent worked in the middle of a child that only slept, and an update was lost (PR4).

**Cause.** A parent that stood aside by itself noted no borrower. Any wait of the child counted, even one that would end by itself.

**Fix.** Such a parent asks too. Only a child that waits for signals hands the room over, if it has no deadline or polls (`hand_back.go`).

**Tried and taken back.** A busy child handed the room over between any two steps, and a parent that waited for a signal lent its room to
a held child (KN26). Both end hangs, and both let two runs into a limit of one where nothing would have hung.

**Left.** A child that works without end until its parent stops it still hangs with that parent.

**Tests.** `TestAParentThatStoodAsideGetsItsRoomBackWhenItStopsWaiting`, `TestAChildThatPollsForASignalHandsTheRoomBack`,
`TestAChildThatWillGoOnByItselfKeepsTheRoom`.
