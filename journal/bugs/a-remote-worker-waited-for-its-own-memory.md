# A remote worker's link waited for memory that only its own next frames would free

Found by a second reader, by reading, and then on real processes.

**How it showed.** 40 calls in Python returned 900 KB each at one moment, on a node with the default budget. The worker lost its link twice, and made 120 calls in 8.5 s. It now makes 40, in 1.2 s.

**Cause.** A branch kept its last frame's memory, four times the frame's size, until it took the next. That lay in the socket behind another branch's result, which waited for the same memory.

**Fix.** A branch frees its frame before it waits for another. A remote call whose outcome has over 8 KiB no longer runs ahead of its record, since nothing would count it meanwhile.

**Relatives.**

- A ping reserved 16 KiB, so it waited while others had filled the pool, and its process counted as silent. A worker's short frames now reserve nothing.
- A commit's read that found no room gave the code an error, which counted as an attempt. With one attempt allowed, the step failed for good. It is now put off.
- Reads could fill the pool, and leave no room for the results that would free them. They now leave as much to spare as runs do.

**Tests.** `TestALargeResultIsRecordedAndFreedWithoutAnotherFrame`, `TestAWorkersPingDoesNotWaitForMemory` and `TestAReadThatFindsNoRoomCostsNoAttempt`.

**What remained.** Pings waited [behind a large frame](a-remote-workers-node-cost-it-its-leases.md).
