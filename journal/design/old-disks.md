# Old and empty disks

Raft assumes that a member never forgets an acknowledgment or a vote. A restored backup forgets both, and looks
healthy from inside. Say a write is on nodes 1 and 2, node 1 is down, and node 2 comes back with yesterday's disk:
2 and 3 are a majority, and the write is gone. They must wait. Yet when two processes of three are merely killed,
the first to return must resume, and after a power cut of all three the group must resume by itself.

## The witness

After each log sync, and before any message that depends on it, the replica stores a **mark** in a page of tmpfs: its
term, its vote and its last entry. The page outlives the process, but not the boot, and is in no backup. At a start,
a disk is **proven** if it holds the mark: a term at least as high, the same vote in the same term, and that entry.
By Raft's log matching it then holds everything before that entry too.

The design suggested a counter of writes. But two copies of a disk that have both been run count along different
histories, and a higher count does not show that one contains the other. A position in the log does. Its one
weakness is a write that replaces the marked entry, so before such a write the mark is taken back to the part that
stays. What a later leader overwrites was never committed, so nothing that matters is given up.

Each heartbeat also names the entry that the leader is committing for that follower. A follower that lacks it has
forgotten something, whatever its witness says.

## The rule

A replica that is not proven is **in doubt**. It takes no part in Raft, serves no reads, and calls the roll. Every
node answers with its term and last entry, even if it is in doubt or empty itself.

1. It waits for a report from **every** other node, in a round that began after each of those had last started.
   Each report names the reporter's process, and a new name starts a new round.
2. It adopts the highest term reported, and spends its vote in that term on nobody else.
3. The best log reported is its **floor**. It takes appends, but helps to elect no log below the floor, not even its own.
4. When its own synced log has reached the floor, it is proven, and starts to use the witness again. A restart
   before that begins again at 1.

If a leader is at work, there is a second way: join as a new member, which has promised nothing. A replica takes it
if its disk is empty or damaged, if it was removed, or if the leader remembers more of it than it holds (Raft never
resends that). Its old folder is deleted only when the new member is a voter with all
the data. Status says what a replica waits for, and `Vouch` lets an operator end the wait, which [fences the silent nodes](../bugs/R5-S1-silent-nodes-are-fenced.md).
Between 1 and 2 it also claims a new [incarnation](../bugs/K1-folder-left-behind.md), so that a folder on its former machine does not pass for proven.

## Proof

Assume that fewer than half of the nodes lose data, so every quorum has an **intact** member. Let C be in doubt,
with a full round that began at time τ. Every report was made after τ, by a process that started before τ.

**Entries.** Let a leader process L commit entry e, at any time, counting an acknowledgment from before C's restart.
We show that some report is at or above e, in Raft's order of logs.

- If L made a report in the round: L had e before it sent e to C, so before τ. It still has e when it reports, since
  only a later leader could overwrite e, and every later leader has it.
- If not, L had ended before τ, because a node runs one process at a time. (L may be an earlier life of C.) So the
  commit came before τ, and by then an intact member of its quorum had synced e. That member reports after τ. If it is C
  itself, C has forgotten nothing.

So the floor is at or above e. Raft's proof that later leaders have e uses C only to say that it votes for no log
below its own, which is at or above e. The floor says the same. Once C's own log reaches the floor, the ordinary rule
takes over. The argument holds for any full round, so C keeps calling the roll, and lowers its floor to the lowest.

**Votes.** Let a candidate process X win term t, at any time, counting a vote from before C's restart. If X made a
report, it was at term t or more by then. If not, it won before τ, and an intact voter had synced t. Either way C
adopts t or more, and does not vote in t again. A candidate syncs its term before it asks for votes, so a crash
cannot make it run for the same term twice. For the same reason C answers no heartbeat of a leader that it once
helped to depose, so reads stay linearizable. The one vote that is sent unasked is a founder's first, after a [fork](splits.md). Its candidate may
still report an earlier term, so a founder in doubt always adopts the child's first term at the least.

**Progress.** With all nodes up, the best log is everyone's floor, and its holder can be elected.

The proof takes it that a vote is not delivered after both its sender and its receiver have restarted with old disks.
Messages travel on connections between two processes, so it is not. Rolling back a machine's memory along with its
disk defeats the witness, and is out of scope.

## Why every node, and not just enough to meet each quorum

The design asked for enough peers to cover every quorum: both others of three, but only three of the other four in a
group of five. That is too few. A write is on 1, 2 and 3; 2 and 3 come back old; 2 hears from 3, 4 and 5, and none has
it (`TestTwoOldDisksOfFiveDoNotVouchForEachOther`). And the one node not heard from may be the leader, about to count
a forgotten acknowledgment. The price is that a rebooted node waits for as long as any peer is dead, unless the others are a working majority and
[readmit it](../bugs/K14-a-leader-readmits-a-rebooted-member.md), or an operator vouches for it. A node with another history [may count as empty](../bugs/H1-the-true-side-waits-for-a-stray.md).

## When the nodes change

So far "every other node" was a fixed set. Once groups [move](moves.md), an old disk's table may name only nodes that have left. The assumption
becomes: **in each table that the group has had, fewer than half of the voters have lost data** (of the old and of the new, in a joint one).
Deleting a folder that the group has left is no loss. The rule gains four parts.

1. Roll calls and reports carry the newest committed table that their sender has heard of. The **roll** is the nodes of the newest of all, T.
   A newer table starts a new round. If T lacks C's member, C never resumes. So a wait for a dead node ends when that is replaced.
2. A report counts only once its node has [found every table](#a-report-without-applying) in what it knew to be committed at its first answer in the round. It need not have applied any.
3. Whoever has heard of a table ignores the members that it has removed, and their logs make no floor. The floor is at least T's own entry.
4. If a voter of T may have deleted its folder, or C is T's only voter, the roll also has all nodes of the newest placement that C or any report
   knows, those that are leaving too, unless T has reached that placement. A node saves its layout before it deletes a folder. What
   stands in a deleted folder's place is empty, or else fresh from a [fork](splits.md).

**T is recent enough.** Let T′ and T″ be the next two tables. A member is a learner for at least one table, so all voters of T′ are on the roll.
Had T″ been committed before τ, an intact voter of T′ would have synced it, and with it a commit index at or above T′. By part 2 it would
have reported T′. So every leader that C can have answered before τ was a voter of T′ at the latest.

That voter may have deleted its folder since. If its node runs no replica, it does not answer, and C waits. If it does, then by a placement
that is newer than the one which let it delete, and part 4 applies. At the time of that placement all members were on its nodes, and the group
was past T. One of those nodes reports a newer table, or has in turn deleted its folder and has a newer placement, and placements run out.

**The leader L is on the roll, or harmless.** If it is, the proof above stands, as the quorum's intact member is on it too. If not, L was
removed by T or before. An entry before T's is below the floor. To commit one after it, L must hold T's entry without having applied it. It then
leads the joint table before T, and needs an intact voter of T. That one ignores L from the moment that it reports, so its report has the entry.
The same voter has synced any term that L has won.

**A group of one** that is restored is a majority that has lost data, and no proof covers it. But it must not elect itself if the group has grown
since. Its witness may show that, or its placement, by part 4. After a reboot with a backup of the whole folder it has neither. So a lone voter in
doubt waits until its node [knows that its layout is current](two-histories.md#when-a-lone-voter-may-start). It also waits for two seconds, and calls back whoever speaks to it.

If it starts all the same, it has a history of its own, in terms that the group has used too, so Raft cannot see the difference. As a rule the layouts show it, and the node stops. Besides, only a lone voter can make
its group's next table. So when it hears of a newer one, or from a member that a newer one added, it knows that it has strayed. It is then rebuilt, and its folder is kept for an operator.

`olddisk_move_test.go` has a story for each part, and one of them fails when any part is taken out.

## A report without applying

Part 2 used to ask that the reporter had *applied* what it knew to be committed, which [can take minutes](../bugs/a-power-cut-waits-for-the-slowest-follower.md).
The proof uses part 2 once, in "T is recent enough", and needs only this of it.

**Claim.** Let R be intact, and have synced a table T″ before τ. Let T′ be the table before that. Then any report of R that counts carries T′ or a newer table, and every table that R reports is committed.

R keeps an index, *searched* (`replica/tables.go`). Let *k* be the greater of that and its applied index. From format 14 on, unless R leads, it sends *k* in the field `applied` of a report.

| step | why it holds | where to look |
|---|---|---|
| 1. R has synced a commit index at or above T′. | A leader proposes T″ only once it has applied T′. So the append that brings T″ says that T′ is committed, and one write has both. | `sendAppends`, `stage` |
| 2. R's first report in the round has a commit index *c* at or above T′. | That report was made after τ, and R has forgotten nothing. A fenced replica reports no commit index, and is not intact. | `report` |
| 3. A report counts only if its *k* is at least *c*. | The caller keeps *c* as `mustKnow`. A new process of R begins a new round. | `receiveReport`, `unheard` |
| 4. Every table up to *k* was applied, examined or replaced by a snapshot. | *searched* moves only from *k* to *k* + 1, and stops before a table that it cannot read. A start or a snapshot sets it to 0. Taking [a stretch of rows](rows.md) passes entries unread, but a stretch holds no table: the leader ends it before any entry that is not a plain proposal, and the follower takes it only if its log is the same up to the stretch's end. | `findTables`, `start`, `beforeExecuting`, `isPlain`, `rowsFor` |
| 5. Each table among those was given to `hearOf` before *k* passed it. | Applying and examining both do so, with the entry's own position. A snapshot brings the newest table of what it replaces. | `applyMembers`, `findTables`, `loadState` |
| 6. From then on R's newest table is no older than that one. | `hearOf` refuses a newer table only if it is void, and the newest goes back only if it is void, to the applied one. A void table is of an earlier era than R's applied entry. A table that R has yet to apply is of that era or a later one, so it is not void, and is newer than any that is. | `hearOf`, `dropVoidTable`, `compareTables` |
| 7. So the report carries T′ or a newer one. | By 2 and 3, T′ lies at or below *k*. Then 4 to 6 apply, and *k* and the table are read in one turn of the loop. | `report` |
| 8. An examined table is committed, and on R's disk. | The search ends at the lesser of the commit index and what is synced. Those are the conditions for applying a table. | `searchTables`, `mayApplyEntry` |

If the intact voter is C itself, C has forgotten nothing, as before. A table that R finds has the same effects as one that it hears of from a peer, which was always possible before applying.

**What else a caller takes from a report.** Each of these might have leaned on the old wait.

| what | why it does not |
|---|---|
| The term, the last entry, the commit index and the lineage | They are of the log, and applying changes none. |
| Incarnations in tables, for readmission | `hearOf` takes them up, at R and at the caller. |
| `anew` | Applying only clears it. While it is set, the roll is longer. |
| `applied`, for readmission and for [acceptance](#when-a-proven-folder-may-answer) | Both read it only from a leader, which still sends its applied index, or 0 until it is confirmed. |
| *Lives*, for a refusal | They may rise sooner. A bound counts only if no peer has more, and a left-behind folder finds no table that its peers lack. |
| The counter of the best log's holder, when homes are asked about a later leader | One that has applied less is lower. More messages then count as overtaking it, and the question is repeated until none does. |
| The same counter, when `vouch --all` checks the clocks | This did lean on it. So `waitingGroup` now waits for applying by itself. |

**Raft's own rule stays.** A member does not campaign while a committed table waits to be applied. Raft's look for one is answered from the search, by steps 4 and 5, and with "there is one" where much is unsearched.

**Other releases.** No message has changed. But a node of `f3fb8e5f` that serves `vouch --all` has only the old wait, and [a report that ended it early](../bugs/an-old-node-vouches-before-applying.md) would let it check the clocks against an unapplied counter.
So a reporter sends *k* only once it has applied the raise to format 14, which needs every node. Until then it sends its applied index, as earlier releases do. Steps 4 to 7 hold for that as well, and it is waited for as before.

The mutants `search-passes-over-a-table` and `report-skips-the-search` break steps 5 and 4, and `laggard-stands-by-an-old-table` breaks Raft's rule.

## When a proven folder may answer

A folder that was [left behind](../bugs/K1-folder-left-behind.md) passes for proven, and must not answer even stale reads. So there is one more rule, for every start (`replica/acceptance.go`).

5. A replica answers no read until it has led, or until both of these hold. A leader has counted its log or replaced its state. And a leader has answered a roll call
   with a round that only this start has, **after a majority has confirmed that leader since the call came**, with no verdict, the same count of refusals,
   and no later voter on its own node.

That report has the leader's table and roster, which take effect first. A child of a fork inherits the acceptance of its parent, in the same process.

**Proof.** Let folder A start at time σ, and let its node have answered or acknowledged anything from another folder or machine, B. A node runs one process at a time,
so that was before σ. Let L be the leader whose report A accepts. The round was drawn at σ, so a majority followed L after σ, and L has applied all that was committed before σ.
Intact members follow no earlier incarnation, so L is not left behind itself. B began in doubt, and left that in one of three ways.

- **As a new member.** It served only as a voter, by a table that was committed before σ. So L's has that voter, or lacks A's member.
- **By readmission.** Its incarnation is in a table that was committed before σ, and so in L's.
- **By a claim.** Every node on its roll had saved that. So L has saved it, or has got it with a snapshot or in leaving doubt, as K1 shows for every member.

In each case the report names a later voter, or puts A in doubt before it counts. If a vouch has fenced A, L has committed in the later era and gives its verdict.
If A comes to lead, a majority has voted for it after σ, and no intact member does that.

The old rule asked only for the first half. It took a heartbeat for a leader's present word, and a leader that was frozen through the move still names the old incarnation.
The first draft of this proof showed one more hole: while a joint table relieves the old member, nothing has removed that yet.
Roll calls and their confirmation are unchanged since format 12, so leaders of those releases give the answer too. Earlier ones do not, so in their formats [a follower passes reads on](../bugs/TI2-a-leader-of-format-9-gives-no-proof.md).

**What was ever applied.** [A refusal](quarantine.md) needs an upper bound on that from each node, and a witness has it only for its own machine. Doubt therefore clears the bound, until the replica serves again.
A quarantine begins before the replica is opened, so it [compares the witness with the folder](../bugs/TI1-a-node-that-moves-back-keeps-an-old-bound.md) itself.
A left-behind folder is not in doubt while its peers are quarantined, and cannot wait for a leader. But by the three cases above, some peer has heard of a later table or incarnation.
Each replica keeps a number that rises with both, its *lives*, beside the bound, and a bound counts only if no peer has more. Without `--force`, every peer must have answered.

## What we got wrong

- **One report from each node seemed enough.** The second case of the proof would not close, and the gap was real. C
  acknowledges e and is rewound. Node 2 reports, then gets e. The leader commits e with 2 and C's old acknowledgment,
  dies before its own sync, restarts and reports. Neither report shows e, though node 2 has applied it. 6,000 random
  runs had passed. Scripted as `TestReportsFromBeforeAPeersRestartDoNotCount`, it gave a stale read at once. Hence the rounds.
- **The floor ignored reports from nodes that had lost data.** The simulation cut the power, then wiped the node with
  the longest log, and the other two waited for that log for ever.
- **The best log can be on a learner.** A leader sends before it syncs, so after a power cut a learner had one entry more
  than any voter, and could not be elected. Leaving learners out of the floor would be unsafe, since one may have been
  promoted without knowing it. Now a learner is sent only committed entries.
- **A learner's disk can be old too.** A leader reported only what voters had acknowledged. So a learner that was rewound
  just after the old voter had left never learned that it must join anew, and waited for ever (simulator seed 14). A roll
  call now names its member. `TestLearnerWithAnOldDiskJoinsAgain`.
- **A rebooted node of five used to take the second way after 5 s**, so as not to wait for a dead peer (5631fb7). That
  gives up a sound disk's vote for a while. Two other disks failed in that while, and the group was stuck for good (1 seed
  in 6,000). Letting the learner go back to its old folder did not help: the old member's removal was already in the log.
  Now only a disk that is known to be of no use asks to be replaced.

## Beyond a minority

If a replica's witness names an entry that no log has any more, and most nodes know that they have lost data, it waits
for an operator. That is what a group of one does with an old disk. After a reboot it has no way to tell, and starts.
With a majority of the disks empty or damaged, no leader can add new members. The group then waits with all its
folders kept, until an operator [recovers](lost-majority.md) it.
