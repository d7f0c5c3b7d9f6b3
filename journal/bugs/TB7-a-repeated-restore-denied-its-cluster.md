# TB7: a repeated restore said that no cluster was founded

An independent test of restores repeated one while the nodes were being founded. It also read that two foundings at once could each get
some of the nodes.

**Cause.** A restore looked for an earlier one only once, before that had a layout. And a reservation replaces the one before, on each
node in its own order.

**Fix.** A restore looks again after any failure. A founding takes the node with the lowest address first, and only the one that gets it
goes on. Two foundings whose lowest addresses differ can still share out their common nodes, and whichever lacks one then fails.

**Tests.** `TestARestoreThatIsRepeatedDuringTheFoundingFindsTheCluster`, `TestFoundingsAtOnceMakeOneCluster`.
