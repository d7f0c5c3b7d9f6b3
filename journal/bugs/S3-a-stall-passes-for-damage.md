# S3: a stall made the scrub condemn a sound replica

Found by the review of the whole system at `83aab9c`.

**How it showed.** The disk stalled between the two writes of a record that crossed a block of Pebble's manifest. The status said "damaged" from then on. A group of one was told to restore a backup, and a larger one rebuilt a sound replica.

**Cause.** The scrub's two looks were 100 ms apart, and it never looked at the part again.

**Fix.** The store counts the writes to its manifest that no sync has followed. A last record that is cut short is no damage if such a write overlapped the check, however long the stall.
And a part that seemed damaged is checked again, at pauses that double up to a minute, and always just before the replica is given up. If it can be read, the verdict is taken back and a whole scrub follows.

**Test.** `TestAManifestIsNotDamagedWhileItsLastRecordIsBeingWritten` in `internal/storage/store` checks the manifest between the two writes. `TestAReadErrorThatPassesIsNotDamageForGood` in `internal/node` covers the second rule.

**Cost.** A damaged part is read a few more times, at the scrub's pace, and the rebuild waits for the last of those reads.

**Relatives.** A read error that passes, also on the log's manifest, falls under the second rule. [O7](O7-a-scrub-stops-a-group-of-two.md) is fixed too.

**Review.** A second reader ran the test in `internal/node` four times on crowded cores, and it passed. No other variant was tried.

The second rule made `TestDamageThatNothingReadsIsFoundAndMended` fail once: the log's manifest had rotted, was written anew before the last check, and so the replica was not rebuilt. Wrong bytes in the log are no longer checked again. That test is unchanged.

A second reader then tried that change on one node. Random stalls of 300 ms in the log's files under large writes showed no damage, nor did `EMFILE` on its manifest. The verdict for `EIO` was taken back.
A manifest that was missing at both looks, and then came back, still counted as damage ten seconds later: a missing file counts as wrong bytes, and so is not checked again.
That is mended: a missing file is checked again, like one that cannot be read. `TestALogWhoseManifestComesBackIsNotDamagedForGood` fails without that.
