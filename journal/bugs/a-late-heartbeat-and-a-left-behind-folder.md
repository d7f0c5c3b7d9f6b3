# A late heartbeat lets a left-behind folder answer stale reads

**This was mended as [RW1](RW1-a-deposed-leader-accepts-a-left-behind-folder.md).** What follows was written while it was open. Seed 27011037 of the simulator found it, among 2,000 that had never been played. It breaks promise 6: a replica answered before it had caught up.

## What happened

| second | event |
|---|---|
| 4.75 | The leader sends node 3 a heartbeat, which the network holds. |
| 6.61 | Node 3 moves to another machine, claims a new incarnation, and later answers up to entry 985. |
| 7.33 | The leader is killed, and node 3 goes back to its first machine, whose folder ends at 933. |
| 7.57 | It starts there. Its witness matches, so it is not in doubt, but it serves nothing yet. |
| 7.63 | The heartbeat arrives, with the old incarnation, which is the folder's. |
| 7.79 | It answers a stale read from that folder. |

## Cause

[Rule 5 of K1](K1-folder-left-behind.md#fix) takes a heartbeat as proof that a leader counts this log. Nothing shows that the heartbeat was sent during this process's life. `c0b31c01` has the same line.

## What it can cost

Only stale reads are answered. They have no bound on their age, and a client's own reads still never go back, since it names the index that it has seen. The folder's votes and acknowledgments
still count for nothing, and the first timely message of a peer puts it in doubt.

It has not been shown on real processes. There a heartbeat dies with its connection, and Raft's links take no detours. By reading alone, one way remains:
a leader that was paused through the whole move, was [fenced](K14-a-leader-readmits-a-rebooted-member.md) meanwhile, and wakes beside the old folder.

## The fix that was not made

A replica that starts would send a random number, and serve only once a leader that a majority has since confirmed repeats it. A roll call has such a number, and `mayBeDeposed` such a
confirmation. That changes consensus and each start, also beside nodes of older releases. It was found too late before the release to be tested as such a change must be.

`TestAHeartbeatFromBeforeAMoveLetsNoLeftBehindFolderServe` is expected to fail, and first checks that the folder serves nothing without the heartbeat.

## A second reader's verdict

Both claims hold, by a reading of each use of `Serving` and `accepted`. Writes, hints and linearizable reads need a leader, and `accepted` has no part in elections or commits.
A stale read waits for the index that its client names, and the folder holds a true prefix of the log. So reads can go back only between clients, such as two runs of the command line,
or over HTTP without `Keelson-Session`. Any follower that lags allows that.

Serving also opens followers' links, starts the scrub, removes earlier members' folders that the applied state covers, and notes the boot for quarantines. None of those answers a client or loses a write.
The node's own check of a group's positions reads stale, but refuses one only after a linearizable read.

Two things widen the gap. `accepted` is never cleared, so a folder that is then cut off serves for as long as it hears no peer. And a replica that is split from it inherits the flag.
