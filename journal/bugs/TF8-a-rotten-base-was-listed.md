# TF8: the status listed a base that the shipper had found rotten

Found by an independent test of the fixes for stores.

**How it showed.** `archive status` exited with 0, and listed instants that could not be restored.

**Cause.** The shipper kept its finding in memory.

**Fix.** It stores a note, as for a mark. The status fails on it, a prune does not count that base, the next shipper takes a full one, and a restore prefers an earlier base that leads to its mark.

**Test.** `TestNoRestoreOrPruneCountsOnABaseThatWasFoundRotten` and `TestAShipperFindsRotAndTakesABase`.
