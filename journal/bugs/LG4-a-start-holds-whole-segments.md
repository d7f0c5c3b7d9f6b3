# LG4: a node took twice its memory at every start

Found by an independent test of the storage. With 64 partitions and `--memory 512MiB`, a node took 420 MiB under load and 850 to 1,150 MiB at each start.

**Cause.** All replicas open at once, and each held the rest of its log's head segment and all of the spare, up to 32 MiB. The first scrubs did the same.

**Fix.** Opening and scrubbing search a segment through a window of 256 KiB, which grows only for a longer write.

**Test.** `TestOpeningAndScrubbingHoldNoWholeSegment`. `TestLongLogIsHeldAndReadInBoundedParts` counted one read for each of the two segments, and now counts their windows.
