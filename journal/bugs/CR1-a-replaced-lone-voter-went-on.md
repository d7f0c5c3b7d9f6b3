# CR1: a replaced process with lone voters acknowledged lost writes

Found by an independent review of earlier fixes. Only peers refused a replaced process, and a lone voter needs no peer.

**Fix.** A node with a lone voter calls its own address through another node every second, and runs no replica while another process answers. Left: it serves until its first such call after it wakes, and for as long as it reaches no peer. Only a lease would close that, and a partition with one replica would then depend on other nodes.

**Test.** `TestALoneVoterStopsWhileAnotherProcessAnswersAtItsAddress`.
