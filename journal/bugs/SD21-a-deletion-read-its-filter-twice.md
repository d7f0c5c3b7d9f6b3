# SD21: a TypeScript deletion read its filter twice, and deleted runs that it never named

A test of the SDKs from outside changed one filter between requests. On 16 partitions, 17 to 30 of another shipper's 40 runs were gone.

**Cause.** The SDK read the filter again after an await, and sent that to each partition. One that had yet to hear from the first believed it.
Python had a twin: a coroutine reads its arguments only when it is run, so several that were gathered all had the last filter.

**Fix.** Both make the request at the call. From format 14 on, the first partition lists a digest of its request, and the others take a deletion from a client only with that.
Comparing with the partition's own share was rejected, since the harm is done where there is none yet.

**Cost.** A deletion by an SDK of format 13 has no digest. It waits for the partitions' own order, which full disks can hold up.

**Tests.** `TestAPartitionTakesNoOtherFilterThanTheFirstHas`, and "a deletion keeps the filter that it was called with" in TypeScript and Python.
