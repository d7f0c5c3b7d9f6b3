# K1: a folder that was left behind voted

Found by the review of the whole system at `83aab9c`.

## How it showed

Node 2 was copied to another machine, and acknowledged a write there together with node 1. Both died, and node 2 started on its first machine.
It elected node 3 at once, and the write was overwritten.

## Cause

A witness speaks only for its own machine. The first machine's still matched the folder there, and nothing recorded that the member had lived elsewhere.

## Fix

Each member has an **incarnation**, a number that rises whenever it leaves doubt. Each replica keeps all the members' numbers in a file, its *roster* (`replica/roster.go`).

1. A replica in doubt that has [heard enough](../design/old-disks.md#the-rule) claims one more than any report shows. It resumes only when it and every node on the roll have saved that.
2. Raft's messages name the incarnations of both ends. One from an earlier incarnation is dropped. A replica that hears of a later one of its own is in doubt.
3. The witness's mark has the incarnation, and how often the roster has been saved. A disk with another incarnation, or fewer saves, is in doubt.
4. Reports and offers of snapshots carry the roster. It is saved before the replica resumes or installs.
5. After a start, a replica answers no stale read until it leads, or a leader's heartbeat shows that its log has been counted, or it has installed a leader's snapshot, whose offer had the roster.
   Without that last part, `TestAFollowerCatchesUpAfterTheLogWasTruncated` failed 92 times of 96 on crowded cores: the follower was cut off before its next heartbeat.
   That leader might be deposed, so a follower now also needs [a confirmed one's answer](../design/old-disks.md#when-a-proven-folder-may-answer).

**Why that is enough.** Let folder A pass for proven, though its member has since acknowledged something from folder B. B began without a matching witness, and so in doubt.
It was either a new member, and then A's member has promised nothing more, or it claimed an incarnation. That is above A's, since an intact peer had saved A's and reported it.

Every other member knows B's number or is in doubt:

- One on B's roll saved it before B resumed. If it has lost that save, then by 3 it is in doubt, and learns the number from the reports that it needs.
- One that joined later got its snapshot from a leader on B's roll. If that leader had saved the claim before the offer, the offer had it. If not, its report
  brought B the newer table, which put the newcomer on the roll.

So no intact member counts A's vote or acknowledgment. Two left-behind folders of five may count each other's, but every majority has an intact member, which neither votes for them
nor follows them. No leader counts A's log, so by 5 it answers nothing. The first message from any peer puts it in doubt, and the rule for old disks applies from there.

The claim comes after the round and not with it. Otherwise a start with the wrong `--witness-dir`, while a peer is dead, would spoil the right witness too.

## Test

`TestAFolderThatWasLeftBehindWaitsForTheOnlyPeerWithTheNewestWrites` has real processes, and `replica/roster_test.go` has a story for the parts.
The simulator has the fault `relocate`, and the mutant is `left-behind-folder-votes`.

## Cost

- Leaving doubt takes one more exchange, and a synced file on each node of the group. A peer whose disk has stalled now holds that up, as a dead one does, unless the others [readmit it](K14-a-leader-readmits-a-rebooted-member.md).
- A restarted replica serves no stale reads while its group has no leader. One that keeps running still does.
- Raft's messages have two more numbers, and there is a new file. The effect on speed was not measured.

## Relatives

- A node that runs with another `--witness-dir`, or with none, is in doubt there, and so claims an incarnation like one that has moved.
- A copy from the second machine that is restored on the first is caught by 3.
- A virtual machine that is rolled back with its memory stays within one incarnation, and is not covered. Nor is a group of one, which has no peer to remember.

## Review

A second reader found one way to wait for ever for a claim, after a vouch. It is [mended](R5-S1-silent-nodes-are-fenced.md#review). `TestAFolderThatWasLeftBehindDoesNotVote` fails if incarnations are ignored.
With a peer that was dead, full or stalled, a rebooted replica named that peer, and went on after a vouch or once the peer was well.
150 fresh seeds of the simulator passed before the review's changes, and 24 with tiny limits after them.

The last part of 5 was tried later, with a left-behind folder and a node that was silent at a vouch, both behind the leader's log, while heartbeats or verdicts were lost. Each served only once it had the leader's rows.
