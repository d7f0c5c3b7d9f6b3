# FE3: a signal that a deleted fork had read was called unread

Found by an independent test of workflows, on real processes.

**Cause.** The key lay only with the fork, and the source answered as if it had been the reader.

**Fix.** [Rule 4](../design/four-rules-for-runs.md). A stand-in gives its keys back to the child's id when it ends. Without the fork, any other signal gets `not_found`.

**Left.** Only the keys on the fork's tape go back, which are the latest thousand or so.

**Test.** `TestASignalThatADeletedStandInHasReadIsADuplicate`.
