# LG3, OP7, KN31: plain appends filled the disks, and then not even a drain worked

Found by independent tests of full disks and of the runbooks. KN31 was known from two disks of 8 GiB that 4.7 GB of logs had filled.

**Cause.** Nothing looked at free room. Writes went on to the last byte, each log kept 640 MiB or more, and a replica cannot open without writing.

**Fix.** Each node watches its disk, and keeps some headroom. Replicas tell their leader when that is used up, and a leader without a majority that has room refuses whatever adds data. The logs share a budget that shrinks with the free room, and so do their spare segments. A file of ballast is dropped when a replica meets a full disk even so. A snapshot that does not fit is not fetched, and a segment that could not be made is removed at the next opening.

**Costs.** Up to 1 GiB of headroom and half as much ballast are lost to data. On a small disk, followers need snapshots sooner.

**What is left.** A program that keeps filling the disk takes the ballast's room too.

**Wrong guess.** At first only the file system's own count was used. The flush that the drain asked for then filled the disk, so changes that wait for a flush now count as taken.
A snapshot at first had to leave half of the headroom free. An independent test showed a follower that never caught up for that (DK2). It may now take all that is free, and the ballast too: `TestOnlyASnapshotThatCannotFitIsDeclined`.

**Tests.** `TestNearlyFullDisksTakeNoDataButDeleteAndDrain`, `TestALoneReplicaLeavesADiskThatSomethingElseHasFilled` and `TestANodesLogsShareABudgetThatShrinksAsItsDiskFills`.

**Later.** The status said nothing while writes were refused, and placement chose full disks like any other. A node now reports one that is nearly full. `/readyz` stays as it is, or a load balancer would keep the deletes out too.
`TestTheStatusSaysWhenWritesAreRefusedForRoom` and `TestAReplicaGoesToANearlyFullDiskOnlyIfThereIsNoOther`.

**OX5.** An independent test showed the repair of a lost node using up the headroom of all survivors, so that every write was refused. A repair now goes only where the replica fits besides the headroom.
The cost is that a group stays with two replicas until there is room. `TestARepairFillsNoDiskAndGoesOnOnceThereIsRoom`.

**Schedules** went on starting runs, since the views knew nothing of disks. An entry now says that its group is short of room, and a schedule then keeps its time and rests for up to a minute.
`TestAScheduleStartsItsRunsOnlyOnceTheDiskHasRoom`.
