# TM2: a shipper that started before its volume began again at mark 1

Found by an independent test of the fixes of stores.

**How it showed.** After a power cut the shipper started first, then the store's volume came, and then the nodes. It stored marks from 1 below those of a pruned archive of `f3fb8e5f`, and a plain restore silently lacked every write after the next base.

**Cause.** The shipper took the store for empty, and never looked again. Its only guard was the head's mark, which is 0 until this release has taken a base there.

**Fix.** A shipper that does not find the mark before its next one looks for the archive's end. If that is later, it waits as a spare, and goes on from there. That costs 12.5 s after such a start, and one more look for a new archive or a lost mark.

**Test.** `TestAShipperThatStartsBeforeItsVolumeGoesOnFromTheLastMark`.
