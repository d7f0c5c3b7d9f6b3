# CR1: a replaced process with lone voters acknowledged lost writes

Found by an independent review of earlier fixes. Only peers refused a replaced process, and a lone voter needs no peer.

**Fix.** A node with a lone voter calls its own address through another node every second, and runs no replica while another process answers. Left: it serves until its first such call after it wakes, and for as long as it reaches no peer. Only a lease would close that, and a partition with one replica would then depend on other nodes.

**Test.** `TestALoneVoterStopsWhileAnotherProcessAnswersAtItsAddress`.

## A process that is cut off

**Fix.** In a cluster of three or more, lone voters pause once a whole round of calls has reached no other node, which takes
[about 14 seconds](NY1-a-cut-off-lone-voter-goes-on-for-14-seconds.md). An answer on an old connection counts, so an outage of names or an expired certificate stops nothing. So does a refused
connection. The cost: the last node that is up waits for another, or for a restart.

**Test.** `TestALoneVoterThatIsReplacedWhileCutOffAcknowledgesNothing`. It was expected to fail, and cut only new connections. It now cuts all.

**What has no fix.** One of two nodes sees the same when its peer has died as when it is cut off and replaced. To serve loses writes
in the second story. To wait or refuse never ends in the first, though all of the partition's replicas are up and one kill may cost
only time. A cluster of one has nobody to ask at all. And no rule on the old machine can save a write that it takes between the copying
of its disk and the cut, since nothing tells it of the copy.

**A successor that waits** for those seconds was weighed, and saves nothing. The writes that the old process acknowledges meanwhile
are on the old disk, whenever the successor begins. It would also delay every reboot, which a successor cannot tell from its own start.

"a replaced one of two nodes loses no write that it takes while cut off" (a test until format 13) shows what is left, and is expected to fail.

**Ended in format 13,** where [one replica means one node](../design/one-replica-one-node.md). The open test or check named above went with that shape.
