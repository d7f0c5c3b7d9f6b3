# KN32: many partitions passed a node's memory

Found by [a flood](KN32-KN42-memory-for-each-partition.md).

**How it showed.** A node of 512 MiB with 512 partitions took 808 under plain puts, and 540 before the first.

**Cause.** Each replica takes about 800 KiB whatever it stores, which no budget counted. All replicas also scrubbed at once, each kept its last batch, and each could hold 256 KiB of changes.

**Fix.** A node hosts one replica for each 2 MiB. A founding or a restore with more is refused, and splits and moves wait. What replicas take comes out of the budgets, and their own buffers follow their share. See [the design](../design/memory-of-replicas.md).
The check founded 512 partitions, and so cannot accept the refusal. With 256, which is the most, its load peaks at 463 MiB.

**What is left.** Ten times that load once peaked at 578 MiB, and half of it at 458. The cause is not known. `make open-checks` has that load.

**Tests.** `TestNoClusterIsFoundedWhoseReplicasDoNotFitInMemory`, `TestNoNodeGetsMoreReplicasThanItsMemoryHolds` and `TestOnlyAFewChecksRunAtOnce`.
