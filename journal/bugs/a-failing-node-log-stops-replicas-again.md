# A node's log that kept failing stopped its replicas again and again

Both faults were found by reading, and forced on a disk in memory.

**A lasting fault.** After a failed write, the node's log was used again as soon as it could be read. Reading needs no room. So if it could not make its next file,
every busy replica was stopped at its second write after each reopening, though its own files worked: 66 times in 200 writes.

The log is now suspect until it has passed a trial in which no replica has a part. That is the rewrite with which a scrub mends it. Meanwhile each replica syncs by itself.
The pause between trials doubles from 64 writes to 65,536, since each reads all of the log. A pause alone would only have made the stops rarer.
The test is `TestSharedLogThatKeepsFailingStopsEachGroupOnce`.

**A deleted folder.** If `log` was deleted under a running node, a later write failed with "no such file". A replica takes that for damage, so it would file all its entries
and then set its sound folder aside. A write of the node's log now never reports damage. The test is `TestSharedLogThatIsDeletedInUseDamagesNoGroup`.
