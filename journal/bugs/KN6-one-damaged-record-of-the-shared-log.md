# KN6: one damaged record in a node's shared log could cost all its busy replicas

Known from trials of damaged logs. It is fixed in part.

**Cause.** Salvage read only the intact end of the log, and could not tell whose notes a damaged write had held.

**Fix.** Each header has a set of the groups in its write and in the one before, in two fields that the shared log did not use and the last release ignores. Other groups read across the damage. A damaged manifest or last write still costs all busy replicas, since nothing says what came last.

**Test.** `TestDamageNearTheEndTouchesOnlyTheLogsOfThatWrite`.
