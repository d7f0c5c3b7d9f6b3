# TSX5: a stand-in with many keyed signals could not end

Found by an independent test of the fix of TP4, which had caused it, on real processes. The fork had read 16,800 keyed signals, and had 900 unread. Its end passed the bound on an item's work, and its retries stalled the partition.

**Cause.** Each unread signal's key was looked up, and then forgotten, on whole tapes of up to 256 KiB.

**Fix.** The mailbox's tape is read once, and written anew with the keys that stay. The run's own tape cannot have an unread signal's key, and is not searched.

**Test.** `TestAStandInWithAFullTapeOfKeysHandsAFullMailboxBack`.
