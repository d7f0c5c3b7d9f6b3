# A session over many partitions outgrew its header

A reading of the connectors suspected it. With 4,096 partitions the header has over 60 KiB, and gRPC clients accept 8.

**Cause.** It names an index for each partition.

**Fix.** Above 3 KiB it becomes the session that a stream leaves, whose reads all go to a leader.

**Test.** `TestASessionOverManyPartitionsFitsAHeaderAndNeverGoesBack`.
