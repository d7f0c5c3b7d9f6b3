# One full disk of three stayed full after all data was deleted

Found by an independent test of full disks (DK3). **It is open: a fix was taken back.** `make open-checks` shows it.

**Cause.** A disk in the minority takes entries to its last byte. Its replicas then cannot open, and so never apply the deletions.

**Tried.** Such a replica was deleted and fetched again once its leader's state was smaller by a third, on the terms of a damaged replica's rebuild. The check held.
But an independent test (NX3) had another program take the freed room too. The group then lacked a voter, and one death stopped it even after the disk was freed. That is worse than the bug.
To ask that the node's own folder be nine tenths of the disk's contents makes that rarer, and does not end it.

**Not built.** The follower could drop appends before its disk is full. But it could then not help to commit deletions, and the leader's log would still be too long for it to replay.
A safe fix would have to keep the replica's vote until the new state is there.
It would so have to vote from a log whose state is gone, which no replica can do today. A second reading found no smaller way.
