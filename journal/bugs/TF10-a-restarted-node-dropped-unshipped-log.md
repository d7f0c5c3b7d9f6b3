# TF10: a restarted node dropped unshipped log

Found by an independent test of the fixes of stores.

**How it showed.** A node restarted while the shipper was down. The archive had a gap 20 s later, though the disk had room.

**Cause.** Only a replica's memory said that there was an archive.

**Fix.** The node saves each archive's id and end in the file `archives`, once an hour. A replica that starts keeps all the log that it has until the shipper gives an index. Saving the indexes would have cost a sync every 5 s, to free log a little sooner.

**Test.** `TestANodeThatRestartsWhileTheShipperIsDownKeepsUnshippedLog`.
