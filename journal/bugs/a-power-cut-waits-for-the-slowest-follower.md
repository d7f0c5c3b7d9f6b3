# After a power cut of all nodes, a group waits for its slowest follower

This is open, and costs only time.

Six machines ran `4b456cfb1` with cold state at 80,000 steps a second, and two of them lost 30 to 50% of their time to their hosts. Followers on those two had up to 2,600 entries
that they had logged and not applied. Nobody waits for such a follower, since it acknowledges what it logs. Only `BacklogBytes` bounds it, at 256 MiB.

Then all nodes lost power. The other four had applied their logs again within 10 to 16 s, and sat idle as `unproven`.
The first commit came after 41 s. After 125 s, 7 of 18 partitions still had no leader. That run was stopped before its audit.
A later one at `02c58898f` passed its audit. Its first partition had a leader after 9.5 s, half of them after 12.7 s, and the last after 94 s.

## Two causes

**A report counts only once its node has applied what it knew to be committed** (`unheard` in `rollcall.go`). Until then a newer table of members may lie in that node's log.
After a reboot each replica needs the reports of all others, so the slowest one holds up a sound majority. After a mere kill the witnesses prove the disks, and nobody waits.

**The slow replica reads its unapplied log again at each campaign.** It is the first to be proven, since the others' reports count. So it campaigns at each time-out, while they stand aside.
Before each campaign Raft looks for a change of members among all unapplied entries (`hasUnappliedConfChanges`), on the replica's loop.
That took 160 to 680 MB of reads a second with the page cache dropped, and 9% of the CPU besides its garbage. So it slows the very replica that all wait for. Any replica that is behind and has no leader does so.

## What shows them

The tests hold a follower's reads, so that it applies nothing of 4 MiB that it has logged.

| test | what happens | its twin, which passes | with its cause taken out by an overlay |
|---|---|---|---|
| `TestAGroupServesAfterAPowerCutWhileAFollowerAppliesItsLog` | There is no leader for a minute. | A kill in place of the power cut | It passes if `unheard` ignores `mustApply`, which is not safe. |
| `TestALaggardWithoutALeaderDoesNotRereadItsLog` | The log is read 1,224 times in 20 s. | The same follower with a leader | It passes with the last fix below. |

Each overlay left the other test failing.

## The fixes that were thought of

Both causes were found after consensus had been closed to changes for the release, and no fix was made.

| fix | what speaks against it |
|---|---|
| A replica finds the tables in its committed log without applying it, and reports the newest. | It changes what a report proves, so [the proof for old disks](../design/old-disks.md) must be gone through again. It was not begun. |
| A lower `BacklogBytes` | That would only shorten the wait, and a slow follower would drop out of the majority sooner. It was not tried. |
| Raft's clock stands still while a replica has no leader and `isBehind(r.commit)`. | It is one line, but only these four tests have run with it. If all replicas are behind, none campaigns until one has nearly caught up. |
