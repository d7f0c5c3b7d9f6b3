# Just after a cluster had grown, its wiped first node was refused as the only holder

Found by an independent test of operations (OP19). A power cut cost node 1 its disk after the others had become voters, and before the directory had noted that. The others waited for node 1, which was told to restore a backup.

**Cause.** The empty node went by the layout alone, which only the directory could bring up to date, and that waited for this node.

**Fix.** Before it refuses, it asks the nodes to which groups are moving. If one has a vote in any group, it takes its place, as it would have a moment later. That covers an heir that grows, and a lone replica that moves.

**Test.** `TestAWipedFirstNodeTakesItsPlaceOnceOthersVote`.
