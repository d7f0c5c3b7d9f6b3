# TMM7: the directory was left unrepaired

An independent test of a node's memory found it.

**How it showed.** A cluster with more partitions than its nodes' memory allows was recovered onto nodes of the same size. They filled up with partitions, and the directory kept one replica.

**Cause.** The new bound on replicas applied to the directory too, whose turn came last.

**Fix.** The directory is never refused for memory. It may take a node one replica past the bound. Partitions still wait, even with one copy.

**Test.** `TestARepairOfTheDirectoryNeedsNoMemory`.
