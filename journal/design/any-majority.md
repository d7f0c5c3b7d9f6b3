# A commit by any majority

Raft commits an entry once any majority has synced it. But a leader applied it, and so answered, only when its own disk was among them.
One slow disk of three therefore slowed every write, if it happened to be the leader's. [The commit cycle](commit-cycle.md) had found a slow log
write of the leader behind up to 17% of the slowest bookings.

## What waited

The library, with asynchronous writes, hands out for applying only the entries that it has been told are stable. It takes that word to mean
"can be read from the storage", and uses it for nothing else: a vote, or an acknowledgment that counts towards a majority, is a separate message.
Our log answers reads from memory as soon as an entry is staged. So the replica now says "stable" at once, and keeps back only those other
messages until the sync, the leader's acknowledgment to itself among them. The library is unchanged.

Whether a committed entry may be applied is then our decision, in `mayApplyEntry`:

- Any replica may apply what its own disk has.
- A leader may also apply an ordinary entry while no more than 16 MiB of its log is unsynced. That bounds its memory, and its next write.
  A disk that stalls for 2.5 s still costs it the lead.
- A change of members, a fork and a backup's cut wait for its own disk, and so does all that comes after them.

## Why the promises hold

**An answer still follows a majority's syncs.** The commit index is computed as before, from acknowledgments that each follow a sync. Nothing
in the proof for [old disks](old-disks.md) asks that the leader be in the quorum, since followers have always applied such entries.

**A leader that goes down ahead of its disk comes back as a follower that lags.** All that it applied beyond its log was in memory. Its witness names
what it had synced, which is all that it ever acknowledged, even to itself. So its disk is rightly proven, and it rightly votes for a log that lacks
those entries: the two others have them, and one of them must vote too. If one of those has an old disk, that one is in doubt, and waits for the other.

That leaves everything that takes "applied here" to imply "in the log here".

| what relied on it | now |
|---|---|
| A [fork](splits.md) is born proven if it lies above the end of the parent's log at the last start. A fork that was applied and not logged would pass for new, though its child may have voted | forks wait for the disk |
| The proof for changing members counts on reported tables being in the reporter's log | tables wait for the disk |
| A start that finds the state ahead of the log takes it for a snapshot, and drops the log. That is safe, but lagging followers would then need snapshots | a flush freezes the state at once, and writes it when the log has caught up. Waiting to freeze would not do, since a busy leader with a slow disk is always ahead |
| Truncation, and the snapshots for peers | both follow a flush |
| The [quarantine](quarantine.md) bounds what was applied before a reboot by the end of the log | it reads that end only once the replica serves. After a reboot, that is when its log has reached the best one in the group, which has every committed entry. Without a reboot, shared memory has the index itself |
| A node answers nothing until its log has all that it has ever answered from (promise 6) | before it applies an entry ahead of its disk, a leader names that in its witness. The next process votes at once, but serves only when it has applied that entry or one of a later term. After a reboot it is in doubt, and serves only when it has the best log. **The first version missed this.** 104 seeds had passed before one found it |
| A stale read never goes back | the client names the index that it has seen, as it always had to for followers |

One thing is weaker. If both followers are lost for good, and the leader goes down within the same moment, its log may lack writes that were acknowledged.
That was always true of the other survivors, and a [recovery](lost-majority.md) says that writes may be lost.

## What it gains

Three nodes on 8 EPYC cores, at 2,000 bookings a second, two runs each in turn. The new build also has direct links and a [shorter interval](entry-interval.md),
so compare along the rows. With a slow leader a commit waits for the slower of two followers, and no longer for the second of three disks, which is what is left.

| time to reserve p50, p99 in ms | sound disks | the leader's syncs take 20 ms longer |
|---|---|---|
| the second baseline | 7.7, 13.0; 6.4, 9.1 | 104, 136; 100, 126 |
| now | 4.1, 7.0; 3.5, 5.8 | 5.0, 9.7; 5.0, 7.6 |

## Tests

`majority_test.go` has a story for each rule. The simulator has a fault that stalls a node's disk, and often a second one, and then kills it or cuts the power.
Four bugs are planted. The obvious way to make the change is to let through at once all responses that the leader addresses to itself, and that is
`leader-counts-its-unsynced-log`. The others are `restarted-leader-answers-early`, `fork-ahead-of-the-log` and `flush-ahead-of-the-log`.
