# Splitting a partition

A partition's upper slots must become a new Raft group, under load, with a pause of under a second, and with a crash possible at every step.
Everything in flight has to come along: stored replies, leases, timers, watch positions and relay messages.

## The choice

**Fork in place.** At one entry of the parent's log, every replica clones its store, which is hard links and the rows that are not yet flushed, and makes it the first
state of the child on the same node. No file is copied, so the pause does not depend on the size. The balancer moves the child later, like any
other group.

**Stream the rows to a new group**, and then replay what changed meanwhile, was not built. The child could begin on idle nodes. But it needs a
second kind of catching up, for a filtered log, and the counts that a partition keeps over all its slots would have to be rebuilt on the way.

## The steps

1. The controller marks the partition as `splitting`. Its replicas then flush [more and more often](warm-splits.md), since the child must write whatever is unflushed at the fork.
2. Once all of its nodes have saved that layout, which has the child's id, one change of the layout gives the upper slots to the child. **That is the only commit point, and nothing is ever undone.**
3. Whichever leader of the parent sees that its state holds slots which the layout gives away logs the fork. Until then it goes on serving
   them to any gateway with an older layout. The log judges who owns a slot, so a stale layout can only cost time.
4. Each replica that applies the fork clones its store exactly there, and hands the clone to its node (`Config.Deliver`, `Offspring.Settle`).
5. The child's first entry tells its views which half they are.
6. Both halves get rid of the other's rows. They first swept them all, 512 in each entry, and now [shed most](shedding.md).

We first meant to have the log decide and the directory learn of it afterwards. Then a directory that failed in between would have left half of the
slots with an owner that nobody could find.

A node should not open a child as empty while its own replica of the parent `WillFork`. That would be safe, but the child's leader would send a whole
snapshot to a replica that was about to have one for free.

## Who founds the child

The voters of the parent at the fork, under the same member ids. Four things can go wrong for one of them.

**It crashes in the middle.** No flush begins between the fork and the moment at which the child's folder is durable. So
a restart finds itself before the fork, and does the work again. So does a replica that gets a snapshot of the fork itself. A folder that has ever held a member is left alone.

**It passes the fork by snapshot**, and so never has that state. If it counted as an empty disk, it could not vote, and one lost disk among the
others would stop the child for good, though the third has all the data. So it founds a *blank* member: no rows, and a note of where the group
began. That votes, is caught up by an ordinary snapshot, and helps to elect no log that ends before the fork.

**Too many pass it by snapshot.** A majority had the fork in its log, but a follower can have it there, not know that it is committed, and be
offered a later snapshot. The child could then have a single copy. So a snapshot lists its group's forks, and a replica that holds one in its
log applies it first.

**It founds the same member twice**, because its disk was restored from before the fork. The second has forgotten the first one's votes. Treating
every new member as [in doubt](old-disks.md) would be safe, but a child could then not start while one node is down. So it is born proven, whole or blank, if
[the witnesses show](../bugs/P5-lead17-kills-in-a-split.md) that it has promised nothing. After a reboot, the parent takes it that it has founded a member at every fork up to
the best log that the roll call found, which holds every committed entry.

`fork_test.go` has a test for each rule, and each fails when its rule is taken out.

## What each view does

A row's key ends in its slot, or says that it belongs to the whole partition. Rows of the second kind are simply inherited by both halves.

| | |
|---|---|
| stored replies | Inherited. A retry carries its old session to whichever half has its slot, and finds its reply there. |
| versions, job numbers, watch positions | Both halves go on from the same counter. A watch gives its position to each part. |
| timers, delays, job leases | Their rows on the agenda end in the slot, so only the owner acts on them. The child's clocks go on from the fork's stamp. |
| ready lines | Scans pass over the other half's items, and the sweep takes them out of the counts. |
| a queue's counts | Too high until the sweep has passed the queues, which it does first. The answer says so, and `DescribeQueue` asks again. |
| relay, receiving | Both inherit the marks. A batch must name exactly the receiver's slots, so a sender starts again with one channel for each half. |
| relay, sending | Both inherit the outbox, and a message keeps the id of the partition that numbered it. |
| workers' leases | Inherited, and from then on counted in each half for itself. |
| stale reads | A read names the partition that its index counts in, and an answer the one that it comes from. |

**The relay.** The design had the child wait until the parent's earlier messages were acknowledged, which needs word from the parent. Carrying them
itself needs none: receivers drop the second copy as they would any other, and the child's own messages queue behind them.

**Workers.** A worker that went on renewing only with the parent would believe in a lease that the child had let lapse, and could start a step
that another worker has recorded. So a renewal's answer says which slots the partition has, and the worker repeats it from their end until its
lease's slots are covered. Only then does it count. Such a lease claims no more, and is given up with its last run. Each half gets a new one at
once, so no outside call is cut short, and neither half's leases depend on the other for long.

**Stale reads.** The halves' logs share their indexes up to the fork, and after it the same number means different things. A child has all that
its parent ever had of its slots, so a reader starts from 0 there. What must not happen is that a gateway with an older layout takes that read to
a follower of the parent that has not reached the fork. That follower now answers MOVED.

## The pause, counted in syncs

A fault test failed beside the rest of the suite, where syncs took hundreds of milliseconds: a request was `unavailable` after 8 s, during a split without faults.
[An earlier repair](flaky-tests.md#the-disk-is-what-suites-share) had cut the syncs in a row from 74 to about 30, and had left the design alone. We traced those that were left, with every sync taking 400 ms
on a fake clock. The count runs from when the parent's leader applies the fork until the child has a leader that can serve.

| what the child waited for | before | now |
|---|---|---|
| the end of a flush that was already running | 1 | 0 or 1, for the lock on Pebble's manifest |
| the parent's flush at the fork: its folder, its tables, the manifest and the marker | 4 | none |
| the checkpoint, and the folder above it | 2 | with the draft |
| making the child's folder and its scratch folder | 3 | with the draft |
| the draft of the member's folder | 1 | 1 |
| its rename, in both folders | 2 | 1 |
| opening the replica: 3 for folders, 8 in Pebble and 1 in the log | 12 | with the draft |
| the election and the term's first entry, which need 3 at the least | 5 | 1, for the entry |
| **as measured by `TestAChildLeadsAfterFewSyncsInARow`** | **30** | **3 or 4** |

The witness is in shared memory and a newborn's disk is proven, so neither costs a sync. Four changes removed the rest.

**The parent does not flush for the fork.** `store.Clone` links the files that there are, and writes the rows that were in memory into the child's store. The parent goes on applying at once,
where it used to stop until its last flush had ended.

**The child is opened before it is durable.** `durable.Draft` shows a folder in `scratch/` under its final name, and puts off every sync. The log is made, Pebble is opened and the rows are written there.
Then all the syncs are made side by side, and the folder is renamed. The replica takes over the open files (`Newborn`). It still says nothing to anybody before all of that is durable.

**The first vote is cast with the folder.** A founder's log begins in the next term, with a vote for the parent's leader, and it sends that vote unasked. A member that may have been founded before gets no such vote,
since its first life may have given it to another. For the same reason it counts its vote in that term as spent when it leaves its doubt, even if no report shows the term. If the candidate does not come, the others stand in turn, after waiting as long as their own folders took.

**Raft's clock stops while an election waits for disks.** With syncs of 400 ms the old child needed seven elections, since two syncs outlast most time-outs. That was true of every election, not only of a child's.

These are real processes under the load of the fault tests, with a delay added to every sync of every file and folder. Each is one run, on a machine that was busy with other tests.

| added to every sync | from `forking` to `leading`, before | after | the slowest request, before | after |
|---|---|---|---|---|
| nothing | 0.14 s | 0.17 s | 0.19 s | 0.26 s |
| 100 ms | 3.1 s | 0.59 s | 3.7 s | 1.0 s |
| 200 ms | 5.7 s | 0.88 s | 6.6 s | 1.8 s |
| 400 ms | 14.6 s | 1.8 s | 59 failed at 8 s | 4.3 s, and none failed |

The first row shows no gain, and we have not measured a split at the peak again. A request waits for about six syncs more than the table of syncs shows. Gateways take up the layout before the fork is committed, which took three, and
the request then needs its own commit. So requests would still fail once every sync takes about 750 ms, by arithmetic.

The fault test passed twice with 200 ms and twice with 400 ms added to every sync from its first split until its last fault, and once with 100 ms from start to end. With 200 ms from start to end it failed at its close, where a queue
must drain within 90 s and still had 11 jobs. The old code fails there too, with 10. Those jobs are slow, and not stuck. We ran it again with 200 ms from start to end, and let it print the queue's counts. The queue drained every time, and the test passed:

| consumers' deadline for a pop | where | seconds to drain |
|---|---|---|
| 100 to 600 ms, as in the test | a machine of its own | 17, 23, 26 |
| 10 s, once the writers have stopped | the same | 7, 9, 12 |
| 100 to 600 ms | a crowded machine | 66 |
| the same for a minute, and then 10 s for all consumers, or for one more | the same | 74, 77 |

So we did not see the failure itself again, and our guess that short deadlines explain it was only half right. Most of the last jobs are not ready at all: they wait behind another with the same order key, and so go one at a time.
On the crowded machine the last ten took 14 s even with patient consumers. Impatient ones make each turn longer, since a pop that ends before its answer gives the job back. From the 30th to the 60th second,
about 4,000 pops brought 8 to 23 jobs.

Reading the code for this did turn up a pop that never got its job, but only where a commit takes over two seconds ([bugs](../bugs/bugs.md#from-a-review-of-the-tests-and-the-codec)).

| option, none of which was built | why not |
|---|---|
| Prepare the child's store and log before the fork | It would save one sync, since the rows since then must still become durable. A replica that had not prepared would need a second way. |
| Let the child serve before its state is durable | Its log would be durable and its state not, so after a power cut it would depend on its parent's replay. That is a third kind of member, for one sync. |
| Tell gateways of the child only once it leads | The layout would have two commit points. The slots are served nowhere from the fork on, so it would save only the fork's own commit. |

## What it costs

Before the changes above, at 81,000 steps a second on one machine, the slowest booking around each of three splits took 310, 291 and 382 ms, and one second in each had a p99 of 150 to 200 ms
([benchmarks](../runs/benchmarks-to-format-5.md#a-split-at-peak)). We have not measured how that divides between the flush, the opening of the new store and its election, nor split a partition
of more than a few hundred megabytes. A sweep takes about 170,000 rows a second by arithmetic, so minutes for a large one.

## Limits

- A claim whose answer is lost, and whose retry comes after the fork, may [cost its worker the lease](../bugs/bugs.md#five-holes-around-a-split).
- The first pop after a split must pass however many of the other half's jobs stand in front of its own, which may take it many entries.
- Partitions are never merged.
