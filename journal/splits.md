# Splitting a partition

A partition's upper slots must become a new Raft group, under load, with a pause of under a second, and with a crash possible at every step.
Everything in flight has to come along: stored replies, leases, timers, watch positions and relay messages.

## The choice

**Fork in place.** At one entry of the parent's log, every replica takes a checkpoint of its store, which is hard links, and makes it the first
state of the child on the same node. Nothing is copied, so the pause does not depend on the size. The balancer moves the child later, like any
other group.

**Stream the rows to a new group**, and then replay what changed meanwhile, was not built. The child could begin on idle nodes. But it needs a
second kind of catching up, for a filtered log, and the counts that a partition keeps over all its slots would have to be rebuilt on the way.

## The steps

1. The controller marks the partition as `splitting`. Its replicas then flush five times a second, since the fork has to wait for a flush.
2. One change of the layout gives the upper slots to the child. **That is the only commit point, and nothing is ever undone.**
3. Whichever leader of the parent sees that its state holds slots which the layout gives away logs the fork. Until then it goes on serving
   them to any gateway with an older layout. The log judges who owns a slot, so a stale layout can only cost time.
4. Each replica that applies the fork flushes exactly there, and hands the checkpoint to its node (`Config.Deliver`, `Offspring.Settle`).
5. The child's first entry tells its views which half they are.
6. Both halves sweep out the other's rows, 512 looked at in each entry, and more of their own if the entry has done more.

We first meant to have the log decide and the directory learn of it afterwards. Then a directory that failed in between would have left half of the
slots with an owner that nobody could find.

A node should not open a child as empty while its own replica of the parent `WillFork`. That would be safe, but the child's leader would send a whole
snapshot to a replica that was about to have one for free.

## Who founds the child

The voters of the parent at the fork, under the same member ids. Four things can go wrong for one of them.

**It crashes in the middle.** The state that is flushed at the fork says so, and no later flush begins before the child's folder is in place. So
a restart finds itself at the fork, or before it, and does the work again. A folder that has ever held a member is left alone.

**It passes the fork by snapshot**, and so never has that state. If it counted as an empty disk, it could not vote, and one lost disk among the
others would stop the child for good, though the third has all the data. So it founds a *blank* member: no rows, and a note of where the group
began. That votes, is caught up by an ordinary snapshot, and helps to elect no log that ends before the fork.

**Too many pass it by snapshot.** A majority had the fork in its log, but a follower can have it there, not know that it is committed, and be
offered a later snapshot. The child could then have a single copy. So a snapshot lists its group's forks, and a replica that holds one in its
log applies it first.

**It founds the same member twice**, because its disk was restored from before the fork. The second has forgotten the first one's votes. Treating
every new member as [in doubt](old-disks.md) would be safe, but a child could then not start while one node is down. So it is born proven if the
fork's index is above everything that this member can have applied in an earlier life. That is the end of its log when it was opened, if the witness
vouched for that, and otherwise the best log that the roll call found, which holds every committed entry. A blank is founded without the fork
being applied, so the parent first clears its witness.

The price: a node that is killed between logging the fork and finishing it must hear from all of the child's nodes once.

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

## What it costs

At 81,000 steps a second on one machine, the slowest booking around each of three splits took 310, 291 and 382 ms, and one second in each had a p99 of 150 to 200 ms
([benchmarks](../docs/benchmarks.md#a-split-at-peak)). We have not measured how that divides between the flush, the opening of the new store and its election, nor split a partition
of more than a few hundred megabytes. On a slow disk the pause is [a count of syncs](flaky-tests.md#the-disk-is-what-suites-share). A sweep takes about 170,000 rows a second by arithmetic, so minutes for a large one.

## Limits

- A claim whose answer is lost, and whose retry comes after the fork, may [cost its worker the lease](bugs.md#five-holes-around-a-split).
- The first pop after a split must pass however many of the other half's jobs stand in front of its own, which may take it many entries.
- Partitions are never merged.
