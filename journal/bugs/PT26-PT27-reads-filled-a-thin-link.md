# PT26, PT27: reads took all of a thin link's memory

Found by an independent test of the Python SDK. No room was left for replies, or for the syncs that keep a member's lease.

**Fix.** A read that would leave too little is refused as overloaded, and one that waits sooner. Python then polls, which can delay it by three seconds.

**Test.** `TestReadsLeaveRoomForRepliesAndWaitsForReads`.
