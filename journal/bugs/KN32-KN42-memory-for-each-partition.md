# KN32, KN42: large puts over many partitions took memory that nothing counted

Known from a flood that grew a node by 1.3 GiB. Repeated with puts of 1 MB over 128 partitions, a node of 512 MiB took 618 MiB, and fell to 8 puts a second as it collected garbage without pause. Both are fixed in part.

**Causes.** A profile showed three, each of a megabyte or more for every partition. Each log kept the buffer of its largest write. A leader's count of namespaces kept a name, and with it the last command's buffer. And a series kept an append that had been undone, which no flush was due for.

**Fix.** The logs share their buffers, and the two names are copied. The same flood then peaked at 446 MiB, at over 100 puts a second.

**Other floods**, of three minutes on one such node, before the fix: starts in 1.8 million namespaces levelled off at 470 MiB. Making and forking 32 runs of 7 MB peaked at 619 MiB, and levelled off near 450.

**What is left.** `--memory` is no hard bound, and no container's limit was tried. In `make open-checks`, a node of 512 MiB took 824 with 512 partitions, and 299 with eight. A token can still overload a partition, or fill the disks until all writes are refused. That needs quotas.

**Tests.** `TestIdlePartitionsKeepNothingOfTheirLastLargeWrite` and `TestUndoneAppendsAreNotKept`.

An independent test then had four splits that came together pass the bound, so that the cluster's own backup was refused (TMM1). A split now counts from when it gets ready: `TestSplitsThatComeTogetherKeepToANodesMemory`.
