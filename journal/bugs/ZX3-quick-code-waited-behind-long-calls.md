# ZX3: beside computing calls, a Go worker all but stopped runs that only wait

An independent test of the pacing of replays found it. Of 300 runs, 3 ended in 45 s.

**Cause.** Code that returned made room in its batch only if less than a batch was running in all.

**Fix.** Code of the latest batch always makes room in it.

**Test.** `TestQuickCodeMakesRoomInItsBatchBesideOlderCode`.
