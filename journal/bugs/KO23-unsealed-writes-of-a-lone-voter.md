# KO23: some writes that only one disk held were not sealed

Found by reading, in [a test of nodes](nodes-in-format-13.md) and in a later review of replicas. The second case was found with the fix. None was shown on real processes.

**How it showed.** If such a write rotted and the machine rebooted, the log took it for a torn one, and dropped committed entries without a word.

| case | cause |
|---|---|
| A group of one grows. | The voter went by the newest table that it had heard of, and Raft by the one that is applied. |
| A group shrinks to one. | Entries behind the last table were written while the others still voted, and committed once they had gone. |
| A salvage, or a close before the first write | These file entries from the node's log before the replica has said that it seals. |

**Fix.** A voter seals while its applied table has no other voter that stays. A log that recalls entries seals until it is told otherwise.

**Cost.** A second sync for each write, for the moment that such a change takes.

**Tests.** `TestALoneVoterSealsUntilItHasAppliedItsNewPeers`, `TestAVoterSealsOnceItsPeersAreOutgoing` and `TestWhatASalvageOrACloseFilesIsSealed` each rot the write. The mutant is `seal-goes-by-the-newest-table`.
