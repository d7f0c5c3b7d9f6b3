# One full disk of three stayed full after all data was deleted

Found by an independent test of full disks (DK3). **It is open: two fixes were taken back.** `make open-checks` shows it.

**Cause.** A disk in the minority takes entries to its last byte. Its replicas then cannot open, and so never apply the deletions.

**Tried.** Such a replica was deleted and fetched again once its leader's state was smaller by a third, on the terms of a damaged replica's rebuild. The check held.
But an independent test (NX3) had another program take the freed room too. The group then lacked a voter, and one death stopped it even after the disk was freed. That is worse than the bug.
To ask that the node's own folder be nine tenths of the disk's contents makes that rarer, and does not end it.

**Tried again.** The group spared such a follower before its disk was full, and the follower deleted its rows for a snapshot, but kept its log and its vote. The check held again.
But [that stopped partitions](TX1-TX5-a-spared-follower-did-worse.md) which the release before kept going. [Room for snapshots](../design/room-for-snapshots.md#sparing-and-emptying) has the design, and what a third attempt needs.
