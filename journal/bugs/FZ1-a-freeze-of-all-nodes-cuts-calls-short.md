# FZ1: A freeze of all nodes cuts calls short

Found by an independent test of faults. After a freeze of 5 s, 13 of 16 calls in Go and all 16 in Python were cut short, and made again with their keys.

**Causes.** The leader's steady clock counted the freeze, so its first entry afterwards ended the leases that nobody could have renewed.
And a Python worker left its silent node after 3 s, though no other would have answered.

**Fix.** The steady clock stands once its leader has not run, or has applied none of its entries, for 500 ms. That only lengthens leases, those of jobs and members too.
A Python worker leaves a silent node only for one that has greeted a new link, or after 8 s.

**Tests.** `TestAFreezeOfAllNodesCutsNoCallShort` in all three SDKs, `TestAFreezeOfAllNodesCountsTowardLogTimeButHardlyTowardLeases`, `TestACommitThatHangsHardlyCountsTowardLeases`
and `test_a_worker_leaves_a_silent_node_early_only_for_one_that_answers`.

**What remains by design.** A worker still ends its calls 8 s after its last renewal. It cannot tell a frozen cluster from a cut link, and compensations wait only 20 s.
