# KN55: a node that froze in a transfer held up a backup for 30 s

A reading of [an earlier fix](L79-a-backup-waits-for-a-frozen-node.md) found it.

**Cause.** Only a chunk's time-out of 30 s noticed the freeze.

**Fix.** The source is asked a short question each second. The backup leaves it after three silences, if no byte has come from it during the last and another host has the copy. On a narrow link the answers may wait behind chunks, so silences alone do not count. On real processes, with 12 partitions and a node that stayed frozen, a backup took 45 s before and 20 s after, in one run each.

**At first** that held only for the first 30 s of a partition's first transfer. It now holds for all of that one (`TestABackupLeavesANodeThatFreezesLateInATransfer`). That is a trade: a node that stays frozen costs about
11 s and not 30, but one that wakes between those times has its partition begin again, which it did not before.

**Tests.** `TestABackupLeavesANodeThatFreezesInATransfer` and `TestABackupStaysWithANodeWhoseAnswersWaitBehindChunks`.
