# SH3: a split filled nearly full disks for good

An independent test of the storage found it. Half a minute after a split every disk had 1 MiB free, and replicas stopped again at each opening.

**Cause.** The halves share their segments by hard links, so the first to rewrite one frees nothing. A rewrite that did not fit failed the store, and each failed opening left a manifest.

**Fix.** A split waits until each disk has room for half of a replica. A rewrite or a purge waits until it fits, and that of a shared file leaves the reserve alone.
A compaction that runs short is given up before the disk is full, and is tried again after a minute or with more room. A failed opening removes what it has made.

**Left.** Under a quota, which does not show as a lack of room, a compaction still stops its replica, since Pebble cannot survive a failed write of a blob file.
Below the reserve, a shared file gives its room back only when one half has deleted all of it.

**Tests.** `TestASplitWaitsForRoomOnEachOfItsDisks`, `TestARewriteThatDoesNotFitIsPutOff`, `TestAFileThatAnotherStoreSharesIsNotRewrittenFromTheReserve`,
`TestACompactionThatDoesNotFitIsPutOff` and `TestAFailedOpeningLeavesNoFiles`.
