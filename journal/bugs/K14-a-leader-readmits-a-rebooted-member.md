# K14: with one node of five dead, two reboots stopped the partition

Found by the review of the whole system at `83aab9c`.

## How it showed

Node 1 was dead. Node 2 rebooted while a leader was at work, and later node 3. Four nodes were up with sound disks, and no write succeeded.

## Cause

A replica in doubt waited for a report from every peer, even while the others were a working majority. So each reboot took one more vote away.

## Fix

A member that has waited for two seconds asks the leader to **readmit** it (`replica/readmit.go`). It stays the same member, and keeps its disk.

1. It sends the random ticket of its doubt, and claims an [incarnation](K1-folder-left-behind.md). The leader logs a table T₁ with both, if the claim is above all that it knows of.
2. Once it has applied T₁, a leader logs a table T₂ that says that this ticket is readmitted.
3. The member resumes when it has heard of T₂, and then from a leader that has applied it. It adopts that leader's term with its vote spent, and its floor is the newest table's entry.
4. Every table has all the incarnations that its leader knew, and whoever hears of a table takes them up.

The member stands aside all the while, so both tables are committed by a majority without it. If there is none, it waits for all its peers as before. Nothing is given up by asking, which was the flaw of
[an earlier try](../design/old-disks.md#what-we-got-wrong) that made it a new member.

### Why that is enough

Let C's doubt begin at time τ, and let T₂ have term t. T₁ has C's ticket, so it was made after τ. Take it that all members have so far kept Raft's rules, as C has by standing aside. We show that C keeps them when it resumes.

**Votes.** The leader of term t had applied T₁ when it made T₂, so T₁ was committed in term t or before, and every leader of a later term has it when it is elected. A candidate that C voted for before τ stood with a log
from before τ, and a candidate's log does not change. So it cannot win a term after t, whenever its votes arrive. C votes in no term up to t again, and its forgotten votes in later ones are of no use to anybody.

**Entries.** Let C have acknowledged entry e before τ, to a leader that was thus elected before τ. By the same step that leader's term is t at most. If it is t, then e is before T₂ in the same log. Either way
T₂'s entry is above e in Raft's order of logs, and so is the floor. For the same reason C answers no leader that it once helped to depose. Every fork that it can have applied is below the floor too.

Reports from a majority would not do in place of T₁. A silent candidate may hold C's forgotten vote, and get the others' after they have reported. Nor would a leader's word, since that leader may have been deposed.

**A folder left behind.** The silent node saves no claim, so it might count the vote of C's old folder A. That is why there are two tables. Each entry is synced with the commit index of its time, so whoever holds T₂ knows that T₁ is committed,
and Raft lets nobody campaign with a committed table that it has not applied. Every leader from T₂'s commit on holds T₂, and so knew C's new incarnation before it counted a vote. The leader in 3 has a term no lower than that commit's, so C helps none of the leaders in between.

An earlier leader cannot commit with A either, even if more folders were left behind. Of those in its majority, take the one that was superseded first. The majority that committed its T₂ meets this one in some member, which is there with the folder that
acknowledged T₂ or a later one. That member follows no leader of an earlier term.

**A claim is above A's,** since the leader knows A's. If that came by a table, it has applied the table. If it came by a roll call, the leader saved it, or has since been in doubt and learned it again. A readmitted member X learns it too, though it may
not hear from its owner: the leader that made X's T₂ either had saved the claim by then, and put it in, or reported T₁ to the owner, which began a new round and needed X to save it.

**Refusals.** The leader in 3 has committed with a majority since τ, so it knows of any refusal from before, and C counts no report with more refusals than it knows of.

### What is assumed

A leader that was frozen since before T₁ believes for about a second after it wakes that it still leads. It can accept a folder that was left behind, which then answers stale reads as that leader itself does, until any other peer reaches it. The same is true after a member was replaced.

## Test

`TestAGroupOfFiveWithOneDeadNodeOutlivesRebootsOneAtATime` has real processes, and `replica/readmit_test.go` has a story for each part, and random faults beside a silent node. The simulator's random seeds readmit members by themselves, and it plays
`TestRebootsBesideADeadNodeStopNoGroupOfFive` and `TestADeposedLeaderReadmitsNobody`. Three of that random test's first 610 seeds found a stamp ahead of the true time. The fault was the virtual world's: a node that returned to its former machine
got that machine's shared memory with the other's monotonic clock. It now gets both. The mutants are `readmitted-on-a-leaders-word`, `readmitted-by-one-table` and `tables-spread-no-incarnations`.

`TestRebootedNodeOfFiveKeepsItsSeatWhileAPeerIsDead` demanded the wait that was the bug. It now demands that the member serves, and is still the founder.
The stories in `olddisk_move_test.go` are about the roll call, and so are played with requests for readmission taken out.

## Cost

A table's members, a roll call and a report have new fields. A readmission takes two entries, each followed by a flush on every replica, and comes two seconds after the start at the earliest.

## Relatives

- With three replicas and one dead, a reboot leaves no majority to readmit it. It sees just what an old disk would whose newest writes are on the dead node, so it still waits.
- The same holds for five if a second node reboots before the first has been readmitted.
- A member of three that is cut off from one peer, and not from the leader, is readmitted too.
