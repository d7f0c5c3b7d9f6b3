# UK1, UK2: a side of a tie that was set aside could still be lost

An independent test of UF1's fix found both on real processes, after a flipped bit.

**UK1.** A tie held up the removal of the only right node. After a restart that node set its side aside and took the leader's. All then agreed, the removal ended, and the alarm left with the node.

**Cause.** The alarm lives on the node that has the folder, and a removal did not look at it.

**Fix.** A node's status names the folder, and its removal waits while it does. A silent node is removed as before.

**Test.** `TestANodeIsNotRemovedWhileItKeepsAnotherHistory`.

**UK2** is a node of the last release that takes a snapshot and keeps nothing, as that release always did. It ends with that node's upgrade, which the runbook now asks for first.
