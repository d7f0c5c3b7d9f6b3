# Rot in a filter that was no longer used ended a lone node's backups

Found by an independent test of the fix of OP20, which flipped random bits. The backup's error also advised emptying the folder, which held the only copy.

**Cause.** `CanRecompute` looked only at the live rows, whereas scrubs, backups and snapshots check whole files, which keep replaced values too.

**Fix.** It also checks the whole of each file that has the store's own rows. If such a file has other tables' rows, those must be readable, or the replica would stop again and again in vain.
The backup's error says to keep the folder: a replica that can be rebuilt is rebuilt without help.

**Test.** `TestRotInOwnRowsThatHaveBeenReplacedIsRecomputed`.
