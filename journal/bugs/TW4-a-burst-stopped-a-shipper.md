# TW4: one burst stopped a shipper on a thin link for good

Found by an independent test of backups, at `f3fb8e5f` too.

**How it showed.** After 24 MB of writes to 8 partitions, a shipper on 16 Mbit/s never made another mark.

**Cause.** Each read of a log had 3 s in all. Eight shared the link, so all timed out together, again and again. The same mistake was in a backup's and a restore's chunks (30 s), a copy's list of files (3 s), a bucket's objects (10 minutes), and the node's time for a request's body (1 minute).

**Fix.** A call that carries data fails only after a silence of that length. Its own bytes count, and not the node's, or a call that hangs would live on the answers to others. An upload's socket keeps few bytes unsent, so that writes follow the link. A read that others have starved is repeated while any comes further than before.

**A wrong guess.** At first it was repeated only while others *succeeded*. Behind the kernel's `tbf` at 1 Mbit/s, some of eight connections got nothing for 6 s, long before any read had ended, and two marks were lost. On that link a restore of 23 MiB now succeeds, where `f3fb8e5f` fails after 30 s.

**Cost.** A peer that only trickles was no longer left, which was [a bug of its own](TOO6-a-slow-node-held-up-the-archive.md).

**Tests.** `TestATransferFailsOnlyOnceNoByteMoves`, `TestAStarvedReadOfALogWaitsOnlyWhileAnotherMakesProgress`, `TestNoCallThatCarriesDataHasADeadline`, `TestOnlyARestoresChunkMayOutlastTheTimeOfARequest`.
