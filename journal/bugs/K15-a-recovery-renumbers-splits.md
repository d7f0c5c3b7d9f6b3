# K15: a recovery just after a split lost half of a partition

Found by the review of the whole system at `83aab9c`.

**How it showed.** A fork reached a node through Raft, and the layout that had ordered it did not. The other two nodes were lost. After `cluster recover`,
a quarter or a half of all keys could not be read, though the survivor had every write, or the command said "try again" for ever.

**Cause.** A recovery without the directory guessed its last decisions. It divided the partitions that its own layout showed as getting ready, and numbered the new halves in the
order of their slots. The directory had numbered them in the order of its decisions, and had not waited for any node to hear that a partition was getting ready.

**Fix.** The decision is written ahead, to every node that its fork can reach.

1. The layout in which a partition begins to get ready has the new half's id (`split_into`), and records its own version (`readied`). The slot and the id never change afterwards, even if the split is put off.
2. A partition is divided only when each of its nodes has reported that it has saved that layout or a later one (`saved_layout_version`).
3. A recovery without the directory divides each partition that is getting ready, with that slot and id. It keeps rule 2 for the nodes that answer, since a second recovery may follow.

**Why that is enough.** Take a survivor whose log or state has a fork. Some layout has ordered it. If the survivor was one of the partition's nodes at that moment, then by rule 2 its disk has a
layout from `readied` on. Otherwise it joined later, and a node saves its layout before it starts a replica that arrives. Every layout from `readied` on either has the division, or shows the partition as
getting ready with the same slot and id: a split that is put off gets a new `readied` when it begins again. A recovery works from the newest layout of all nodes that answer, so it has
the division or repeats it exactly. If it divides a partition that the lost directory had not, no log has a fork yet, and that is an ordinary split. No two partitions get one id, since a new id is
above all ids that are in use or reserved. A status that is stale only makes the controller wait longer, since the saved version never falls.

The argument fails if a node's layout file is put back to an older one while its replicas are not. So a recovery also refuses if a survivor has given away slots that the layout still counts as its own.

**Test.** `TestARecoveryKeepsTheNumbersOfSplitsThatTheLostDirectoryHadDecided` in `internal/node` keeps the layout from one node while a fork reaches it, stops the others and recovers, in five orders.
In `placement`, `TestASplitWaitsUntilItsNodesHaveSavedIt` and `TestWhatIsRecoveredFromWhere` cover each rule, and the model checks rule 2 at every division.

**Cost.** Three new fields in the layout and the status. A split now waits for a node that answers but cannot fetch or save the layout, and its status names that node. A recovery waits for such a node too, until it is stopped and given up.
Ids may have a gap while a split is put off.

**Relatives.** A failed save of the layout is now tried again every ten seconds, since a split may wait for it. `deliver` still takes a child with the fork's id for a repeat of that fork, which is right once no id is given twice.

**Review.** A second reader added two mutants, `fork-comes-before-its-layout` and `recovery-renumbers-a-split`, and the tests in `placement` catch both. So does the simulator's
`TestARecoveryJustAfterASplitBreaksNoPromise`, which takes its layouts from `placement`, and checks every promise across the recovery.
The test in `internal/node` now waits for a leader before it chooses the survivor.
