# One full disk of three stayed full after all data was deleted

Found by an independent test of full disks (DK3).

**Cause.** A disk in the minority takes entries to its last byte. Its replicas then cannot open, and so never apply the deletions.

**Fix.** A replica that has failed for 12 s on a nearly full disk is deleted and fetched again, if its leader's state is smaller by a third.
It needs all that a damaged replica's rebuild needs: a scrubbed leader, and all others well and a majority without it. A folder that a vouch or a recovery separates from its group stays.

**Cost.** The group has no third copy, not even an old one, during the rebuild.

**Wrong guess.** The follower could drop appends before its disk is full. But it could then not help to commit deletions, and the leader's log would still be too long for it to replay.

**Test.** `TestAReplicaOnAFullDiskIsRebuiltOnceItsGroupHasShrunk`.
