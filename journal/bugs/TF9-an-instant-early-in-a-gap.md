# TF9: an instant early in a gap needed no `--accept-loss`

Found by an independent test of the fixes for stores.

**How it showed.** An `--at` within 20 s of a gap's start silently gave the mark before the gap.

**Cause.** The restore compared `--at` with that mark, where the status compares the mark with the next.

**Fix.** The restore does both.

**Test.** `TestAnOutageOfTheShipperIsAGapInTheStatusAndForARestore`.
