# On nearly full disks, refused puts kept out the reads and deletes of their node's other callers

Found by an independent test of the fix for full disks (EV2).

**Cause.** A request keeps its room in the driver through all of its retries, and reads and deletes shared that room with puts.

**Fix.** Writes that add data have a room of their own. A client can so have 16 MiB more under way for each partition.

**Test.** `TestWritesThatAreRefusedForRoomKeepOutNoReadOrDelete`.
