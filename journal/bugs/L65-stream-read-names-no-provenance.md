# Lead 65: `keelson stream read` advised an epoch without its provenance

Found by a tester of the fix for [W5](W5-a-deposed-leaders-records-are-skipped.md), by reading.

**How it showed.** The command said to go on with `--epoch`, and said nothing at all before the first loss. A script that followed it could skip a deposed leader's records.

**Cause.** The advice was older than the provenance.

**Fix.** The command names both flags on standard error whenever either differs from the last that it named or was given, in the epoch 0 too.

**Test.** `TestAReadNamesTheProvenanceOfItsOffsetsInTheFirstEpochToo`. `TestAReadNamesTheEpochOfItsOffsets` now demands both flags, and goes on with both.

**Cost.** Nearly every read prints one line on standard error, and a read that follows prints another after each change of leader. Standard output is unchanged.
