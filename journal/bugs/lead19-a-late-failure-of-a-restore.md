# Lead 19: a restore that failed late could not be repeated

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** The disk filled while a node made replicas of a backup's copies. The error said to restore again, and that was refused, since the folder held replicas of an earlier cluster.

**Cause.** The node had saved its identity, but still took itself for empty. Only a restart finished the work.

**Fix.** A node that has saved an identity goes on trying to become that member. Meanwhile it joins no other cluster, and tells a restore to try again.

**Test.** `TestARestoreThatFailsAfterTheIdentityIsSavedCanBeRepeated`.

**Cost.** None is known.
