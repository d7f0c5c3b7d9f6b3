# RW1: a deposed leader let a left-behind folder answer

[The simulator found it](a-late-heartbeat-and-a-left-behind-folder.md), with seed 27011037. An independent test of replicas then showed it on real processes.

**How it showed.** Of five replicas, the leader's machine was frozen. A node moved to a second machine, was readmitted, and answered `new`. Back on its first machine it answered `old`, once the old leader had woken for two seconds.

**Cause.** Any heartbeat or snapshot of the present term made a restarted replica serve. Nothing showed that its sender still led.

**Fix.** A replica also calls that leader's roll, and serves only once a majority has confirmed the leader since. [The proof](../design/old-disks.md#when-a-proven-folder-may-answer) has the rule. No message has changed.

**Cost.** Each start of a follower has its leader make one more round of heartbeats, and it serves two round trips after its first heartbeat. Beside a leader without a majority, it serves no stale reads.

**Tests.** `TestADeposedLeaderLetsNoLeftBehindFolderServe`, by heartbeats and by a snapshot; `TestAFolderWhoseMemberIsBeingRelievedDoesNotServe`; `TestAHeartbeatFromBeforeAMoveLetsNoLeftBehindFolderServe`, which was expected to fail; and the simulator's
`TestAWokenLeaderLetsNoLeftBehindFolderServe`. The mutants are `heartbeat-accepts-a-folder` and `unconfirmed-leader-accepts`. The seed passes too, which says little, since the new messages change its story.

`TestBarriersShareOneRound` counted the heartbeats of that one round as well. It now lets the followers start first, and asserts the same number.
