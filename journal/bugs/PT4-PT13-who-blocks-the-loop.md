# PT4, PT13: the wrong attempt was charged for a blocked event loop

Found by an independent test of the Python SDK. A ping named only a run, and knew only an attempt's own task. So siblings timed out or seemed to hang, and a call whose subtask blocked was excused without end.

**Fix.** A ping names the branch, which it finds by the running task's context. The node times no other branch meanwhile, also between steps.

**Test.** `test_a_ping_names_the_branch_whose_subtask_blocks_the_loop`, `TestAnArmWaitsForTheThreadThatItsSiblingBlocks`.
