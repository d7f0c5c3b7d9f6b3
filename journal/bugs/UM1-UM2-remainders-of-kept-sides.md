# UM1, UM2: remainders of a side that is set aside

An independent test of UK1's fix found both on real processes, after a flipped bit. They are open, and `make open-checks` shows them.

**UM1.** A removal waits for a kept side only while its node answers. A restart or a freeze of 5 s ends the wait, and the alarm leaves with the node. The folder stays on its disk.
To wait for every silent node until it is lost would slow each removal of a dead one by five minutes. The layout would have to remember the folder. That was not tried.
The test also found that `cluster remove` never named the folder, since nobody asked a node without replicas. That is fixed, and `TestANodeIsNotRemovedWhileItKeepsAnotherHistory` shows it.

**UM2.** After a power cut, a node with a kept folder counts as alive even if its replica cannot open, so `vouch --all` leaves that group out. Moving the folder away ends that. No fix was tried.
