# TOO2: a restore to three nodes failed on a thin link

Found by an independent test of the fixes to stores.

**How it showed.** At 1 Mbit/s a restore ended after 30 s with "no byte has moved", while the link was full.

**Cause.** 24 connections shared the link. Bytes counted only as they entered a socket, so its draining looked like silence. Some connections also got nothing at all, and one failed chunk ended the restore.

**Fix.** A socket's queue that shrinks counts as movement, on a bucket's connections too. A starved chunk is repeated while any comes further than before, as a read of a log is.

**A wrong guess.** That counting the acknowledged bytes would be enough. With that alone the restore still failed after 32 s.

**Cost.** A node that freezes in a restore is given up at least 30 s later.

**Measured,** once each. The restore takes about 220 s where the link allows 75, since its connections lose many packets to each other. A backup to SeaweedFS at 256 kbit/s failed after 88 s, and now succeeds in about 130.

**Tests.** `TestAStarvedChunkOfARestoreIsRepeatedOnlyWhileAnotherMakesProgress`, `TestBytesThatDrainFromASocketCountAsMoving` and `TestASocketThatDrainsGetsMoreTime`.
