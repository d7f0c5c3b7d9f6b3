# A second reading of shedding, turns, search and bulk actions

It found that [a bulk action could begin again](../bugs/bulk-begins-again.md), and that [hung compactions stopped all stores](../bugs/compaction-turns-held.md).
A scan also read the segment of each hidden row that it passed, and a bulk action on one route searched the half that had given the route away. Neither does now.

A raise in the middle of a sweep had no test of its own, and now has one. No write to an agenda for a foreign slot was found by reading, and a strict store panics at one.

## Changed tests

| test | verdict |
|---|---|
| `TestLargeSnapshotUnderLoadIsSentOnce` | As strict. Its link is slower, so that the transfer is still long, and its checks are the same. |
| `TestOnlySegmentsBeyondTheYoungOnesAreMerged`, `TestCompactionsLeaveSegmentsAlone` | As strict. They turn off the merging of tiny segments, which has its own test. |
| `TestASweepLeavesEachRowOfASlotInOneHalf` | It excuses only foreign changes, and then wants them gone after the watch window. That is the new rule. |
| `TestTheRowsOfRetiredTablesAreDeletedInBothHalvesOfASplit` | As strict. It logs what a leader would, and still wants no row left. |
| The sweeps in `ready` and `state` | As strict. `SweepIsDue` is what `Sweeping` was. |
| The harnesses of splits and of the fuzzer | They scout and recount as a leader does. The fuzzer checks counts only after the recount, and so later than before. |
| `TestRareRunsAreFoundInOneCallAmongMany` | Stricter. The old search must now end in one page, and another must still stop early. |
| The fuzzer's drain | Stricter, since every share must end. It did not see an action that ended by being done twice. |
