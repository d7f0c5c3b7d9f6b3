# R5, S1: a node that was silent at a vouch or a refusal came back as if nothing had happened

Found by the review of the whole system at `83aab9c`.

## How it showed

After a `vouch` for an old disk, the silent node returned. The leader counted it as having entries that it had never seen, or it was elected, and writes made since the vouch were lost (R5).
After `refuse --force`, the silent node had applied the entry as it stood. It led with another state, and what it acknowledged vanished at the next comparison of digests (S1).

## Cause

Both commands break what Raft takes for granted, that a committed entry means the same for ever. Nothing kept out the one member that had not been told.

## Fix

One rule: **whoever was silent when an operator overrode a group is fenced, and comes back only by being rebuilt** (`replica/fence.go`).
A fenced replica takes no part in Raft, serves nothing, reports no log in a roll call, and joins as a new member.

### A vouch

1. A vouched replica resumes in a new **era**: its term leaps past a multiple of 2²¹ that is above all it has heard of, and no less than that many times the Unix time in seconds.
   A lone voter begins no era, since it has no peer to leave behind. Its term only rises by 4,096, which tells the views of the vouch.
2. The claim of its [incarnation](K1-folder-left-behind.md) names the members that have not answered since the vouch, nor for two seconds. All the others save that before it resumes.
3. A member that has applied nothing of the present era sends the position of its last committed entry with each message. A leader whose log contradicts that counts none of its answers.
4. Once the leader has committed an entry of a later era, it tells each member that is named, or that it contradicts, to be rebuilt. One that it contradicts keeps its folder as `diverged-…`.
5. Tables are ordered by era before version. A table of an era that a replica has applied its way past, without meeting it, is void.

**Why writes made since are kept.** The vouch only matters to an election or a commit that needs the vouched replica, and that is then in the new era. No silent member has been in those terms, so
each term still has one leader, and log matching holds across eras. A write made since is on a majority with a term of the new era, and Raft's rule for votes lets no log of an earlier era win against that.
The silent member's own vote is that of a lagging member, and does no harm.

That leaves what Raft does unseen: it acknowledges an append from below its commit index. That is right if the leader has the member's last committed entry, since log matching then covers all before it. By 3 it
counts only then. If that entry is from before the leader's log, the acknowledgment commits nothing, and a snapshot replaces the member's whole state. So safety rests on 1 and 3, and not on the list of names.

**Why the fence waits for a commit.** A vouch on the wrong side of a cut network names the working majority. If that alone fenced them, it would destroy the group. As it is, the vouched replica causes one election,
and the best log wins. For the same reason a silent node that is back before the first commit is a member like any other, and nothing is given up.

### A refusal

1. Each refused item has a serial number, and lists the nodes that were silent. The others must be a majority, or the command is refused even with `--force`.
2. Raft's messages and offers carry the number of refusals that the sender knows of, and are dropped if the receiver's differs. A replica in doubt does not count a report with a higher one.
3. The state records the last refusal that was in force when its entry was applied. A replica is fenced if it lacks a refusal, and has applied that entry or is listed as silent.
   So is the new half of a split whose first state is from after the entry, and lacks the refusal.

**Why writes made since are kept.** The replicas are reopened only when all that answered know of the refusal. Every majority has one of those, and by 2 it neither elects nor follows one that does not know.
One that knows has checked its own state by 3, before it sent anything with the new number. So every later leader and follower has refused the item, or has yet to apply the entry.

## Test

`replica/fence_test.go` has the stories. The simulator plays both returns under load and further faults, with all its checks: `TestANodeThatWasSilentAtAVouchBreaksNoPromise` and
`TestANodeThatWasSilentAtARefusalBreaksNoPromise`. The mutants are `vouch-begins-no-era`, `silent-node-is-not-judged` and `refusal-fences-nobody`.

## Cost

- A silent node's replicas are rebuilt even if its disk was sound, and the group lacks that vote until then. If another replica is lost meanwhile, it needs a recovery.
- A vouch costs an election, and waits until a node has been silent for two seconds. Terms have sixteen digits after it.
- A restarted replica serves no stale reads until a leader has accepted it.
- Messages, the state's row and the layout's refused items have new fields. The effect on speed was not measured.

## Relatives

- `vouch --addr` takes the same path as `vouch --all`.
- A node that died once on an entry, and came back with a mended build, applied the entry and served stale reads of it before it heard of the refusal. It now serves nothing before a leader has accepted it,
  and no leader that knows of the refusal does. `TestARestartedReplicaServesOnlyOnceALeaderHasAcceptedIt`.
- Two silent nodes of three could go on without the refusal, or be set aside by the third. That refusal is no longer allowed.
- A silent node that was only cut off, and never restarted, serves stale reads of what was given up until it reaches a peer. It has had no message, so no rule can tell it, short of a bound on the age of stale reads.
- A wrong vouch was reported as two histories only if both sides had changed the layout. That is [E2](E2-a-vouch-that-gives-up-a-move.md).

## What is assumed

- Two vouches that know nothing of each other get their eras from the clock. [R5c](R5c-two-vouches-make-rival-histories.md) keeps that from deciding which history is kept.
- If one replica is quarantined, one is open and the third returns in the moment before the open one hears of the refusal, those two can apply the entry. Both are then fenced with their folders kept, and the group waits for an operator.

## Review

A second reader played 120 fresh seeds of the return after a vouch, 80 of vouches for current disks under load, and random faults after a vouch or a refusal, and found four things.

1. **A vouch for an old disk gave versions and fencing tokens out again.** The first entry of an era now takes the counter on by one for each microsecond since the last entry that was kept, and a watch from a
   position in between is told so. That also covers the leap of an earlier vouch that is given up. `TestNoVersionOrTokenIsGivenTwiceAfterAVouchForAnOldDisk` failed without it, and
   `TestAVouchThatLosesNothingBreaksNoPromise` has every promise checked across it. A recovery from the silent node covers a leap of up to eleven days.
2. **So did a forced refusal.** In seed 720028 a watcher took its position from the silent node, and then missed the write that got the same version. A refused item now takes the counter on by ten million.
   `TestNoVersionIsGivenTwiceAfterARefusal` failed without it. That watcher is not told if it has seen the refused write itself.
3. **A power cut after a vouch could stop the group for ever**, with all its nodes up. The silent node had applied a table that was given up, took a member for removed, and so never saved its claim.
   A replica without a leader now saves any claim. `TestAGroupGoesOnAfterAPowerCutWithASilentNodeWhoseTableWasGivenUp` failed without it.
4. **A vouch did not hold runs as a recovery does**, and raised no stream's epoch. That is [R5b](R5b-a-vouch-counts-as-a-loss.md).
   whether a vouch lost anything, so runs are then paused after every vouch, and the simulator's vouch for current disks failed at its first seed, on a run that never ended.

The fence of a split's new half had no test. It holds, and `TestAChildThatWasForkedWithoutARefusalIsRebuilt` fails without it. A replica that restarts in a resting group served again within a second, in virtual time.

## A snapshot from an earlier era

A third reader paused a leader that had a snapshot ready, and vouched for the others. When it woke and heard only requests for chunks, a sound follower installed the history that had been given up, and served it.
A replica now wants no offer from an earlier era than its own. `TestASnapshotOfAHistoryThatWasGivenUpIsNotInstalled` fails without that. The change came after the [check from outside](../runs/verification-to-format-5.md) of `857e68f`.
