# TOO2: a restore to three nodes failed on a thin link

Found by an independent test of the fixes to stores.

**How it showed.** At 1 Mbit/s a restore ended after 30 s with "no byte has moved", while the link was full.

**Cause.** 24 connections shared the link. Bytes counted only as they entered a socket, so its draining looked like silence. Some connections also got nothing at all, and one failed chunk ended the restore.

**Fix.** A socket's queue that shrinks counts as movement. A starved chunk is repeated while any comes further than before, as a read of a log is.

**A wrong guess.** That counting the acknowledged bytes would be enough. With that alone the restore still failed after 32 s.

**Cost.** A node that freezes in a restore is given up at least 30 s later.

**What is left.** A bucket's connections still count bytes as they enter the socket, and a backup at 256 kbit/s has timed out.

**Tests.** `TestAStarvedChunkOfARestoreIsRepeatedOnlyWhileAnotherMakesProgress` and `TestBytesThatDrainFromASocketCountAsMoving`.
