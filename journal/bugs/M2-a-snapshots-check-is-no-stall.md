# M2: a new replica counted as stalled while its leader checked the snapshot

Found by a second reader of the fix for O10, which caused it.

**How it showed.** With two spare nodes and a leader that took longer than `--replace-after` to read its store, a drain or the replacement of a dead node went back and forth between the spares for ever. Each time the check began anew.

**Cause.** The controller knew that a copy was under way only from the files that the newcomer had left to fetch. There are none while the leader takes and checks the snapshot, while the newcomer checks the files that it already has, and while it installs them.

**Fix.** A leader's status lists the nodes for which it is preparing a snapshot, and a replica's says that it is receiving one from the offer until the end of the install. The count of a stall stands still during both, unless the newcomer has stopped.

**Test.** `TestACopyMayTakeAnyTime` has the new stages, and `TestTheStatusShowsEachStageOfASnapshot` shows that replicas report them.

**Cost.** Two fields in `ReplicaStatus`. A newcomer that fails and joins again and again is given up later, since the leader's checks for it do not count.
