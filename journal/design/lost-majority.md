# A majority that is gone

Two of three machines burn. The third has almost everything, and Raft rightly refuses to go on. An operator must be able to overrule it, know the
price first, and not end up with two clusters. The group is the easy part. The hard part is everything else that remembers the lost entries.

## Online, through the layout

We did not build the usual way, a tool that rewrites a stopped node's folder. It cannot see whether a majority is in fact alive, or which survivor is furthest,
and it tells nobody that the old members are void. So `cluster recover` asks every node, and is one edit of the layout:

- The lost nodes are removed. Links from removed nodes were refused already, and such a node already ends when it hears of it.
- Each stricken group's count of `recoveries` rises. A replica whose table has fewer takes no part in Raft.

Without a directory there is no compare-and-swap. The newest layout that any node has is then raised by a million versions, and spread by gossip. The directory
already took a newer layout than its own for the truth. Every silent node must then be given up, since any might have a newer one. A split that was
getting ready is decided too, because the lost directory may have done so, and a log may hold its fork. It gets [the same id](../bugs/K15-a-recovery-renumbers-splits.md).

**The layout does not name the heir.** That was our first plan, and it fails on paper: a month later the heir's disk is restored from before the recovery, reads the
order again, and founds a second group. So the order is a call, and lives in memory. If it is lost the group is still stricken, and the command is repeated.

## The heir

It applies its whole log. A follower learns of a commit one message late, so its last entry has usually been acknowledged. Only if another partition has [heard from a later leader](../bugs/K16-a-deposed-heir-applies-a-step-twice.md#a-next-attempt-at-another-site) does it stop at what it knows to be committed. Joint tables and forks in that
stretch are applied like any others. Then one flush writes a table of one member, and the replica starts as it does after a snapshot. A crash before
that flush leaves a stricken group, and one after it a whole one. Other survivors find themselves removed, and join as new members, keeping their folders until then.

Three numbers leap, by a multiple of the count, so that a second recovery from a still older copy passes the first:

| | or else |
|---|---|
| the table's version | a lost member's newer table would void the heir |
| the log's index | a stale read would wait for an index that its client has seen, and an old snapshot could pass for a new one |
| the views' counter | versions and fencing tokens would repeat, and receivers would drop new relay messages as duplicates |

The counter's leap [stops at the time in microseconds](two-histories.md#counters), which a restore relies on. Since [ZZ1](../bugs/ZZ1-a-disk-from-before-a-recovery.md), the clock takes the place of the first multiple.

The new half of a split always counts one recovery more than the old half. It is then made anew at its own heir, whether it was born before the loss, from a fork in the
heir's log, or from a second fork.

## What remembers the lost entries

| | |
|---|---|
| relay marks | They are kept for each of a sender's terms. An heir may hold an entry that the lost majority replaced, whose messages have the numbers of others that arrived. |
| runs with a step out | Every partition sends a probe after each such step. It ends the step's visit, if there is one. If it returns before an outcome, none will come. If only the site lost entries, the step is tried again, which is exact. If home did, the run is paused. |
| requests that the site has lost | Home may have had their answers, and may still send them again. So a recovered site skips every request from before its sender knew of the recovery, and tells home so. Deleting a request from the outbox with its outcome would not do, since a copy can be on its way. |
| a worker that was told of a lost success | If it sends a later step or ends the run, the run is paused. A silent replay would have been right for the data, but the worker may have made a call that the replay does not lead to. |
| an outcome for a step that home has lost | It pauses the run. It used to be a bug. |
| parents | They follow their children again, which is always answered. One that has lost a child's start repeats it, and finds that child by its uid. |
| workers' leases | Void at once, and their runs are freed a full length later. |
| watches | A position in the gap is `truncated`. |
| stored replies | They are lost with their effects, so a retry rightly applies again. |
| permits | Gates count afresh, and asks are repeated. |
| stream offsets | **Reused.** They could leap only by breaking the promise of no gaps. Readers and groups [go back](../bugs/K6-a-group-skips-records-after-a-recovery.md). |

Runs are found through the indexes of held runs, troubled runs and children, and not by reading all runs. The only new cost of a step is its site and its request's number in the run's row,
that number in the request, and a term in each message.

**What cannot be known.** If home lost a whole step, opening and outcome both, the run does it again, and the site has it twice. The site keeps nothing about a step, and a record for
this day would be paid for by every step. If the site lost a step whose outcome home has, the run goes on without its effects, unless a visit or a repeated request gives it away. Sent effects and signals that had arrived are gone, as is any write. A job's lease that was lost is not waited for.

With no copy of a partition left we refuse. Starting it empty would break every run that has a step there, and a backup is at least consistent.

## What we got wrong

- **Ending the workers' leases at the leap.** Their runs were free at once. In seed 118 of the simulator, the recovery was over within a lease, and the old holder began a step that the new
  one had recorded. A real recovery takes longer than the default lease, and no test with processes saw it.
- **The fence seemed to be in Raft.** Two old members elect each other without ever asking the heir, and gossip merely races them. Now a node that starts asks its
  peers, for up to a second, before its replicas answer a client. With that taken out, the test with processes still passed three times, since gossip won. So another test holds the news back.
- **Just after a fork, the report said that the child had no copy**, and advised a restore. Its folder was milliseconds away.

## Checked

Six nodes, two partitions, 3,000 bookings a second, on a shared machine. Two nodes of one partition and of the directory were killed.

| the survivor | runs | the command | all replicas back after | paused runs | audit |
|---|---|---|---|---|---|
| was up to date | 4 | 0.54 to 0.56 s | 2.1 to 2.2 s | 0 | passed in the three where we looked |
| had been dead for a second | 3 | 0.54 to 0.55 s | 2.1 to 2.2 s | 9, 7, 8 | never ends: it waits for bookings that were lost |

Half a second of the command is its wait before it looks. In the second kind we looked twice for runs that were still open once the paused ones were resumed, and found none.
Only the last run of each kind had the change to leases.

Two rougher trials are not kept. In both, the command and random survivors were killed during the recovery, and it was run again. One lost nothing, recovered twice in a row
with splits under way, and let one old node restart and another thaw: all promises held in 18 runs. The other lost writes during a split or a drain, and every run ended in all 49.

The simulator kills one node, lets the others commit, and kills a second. Nothing is then lost, so all six promises must hold: 600 seeds passed. It plays the
operator itself, and has no recovery that loses writes, since its checks would have nothing to go by. Those are in `recheck_test.go` and `loss_test.go`, and in `trials/majority_test.go` with processes.

## Limits

- Two recoveries from the two sides of a cut network make [two histories](two-histories.md), which the nodes report when they meet.
- A counter that gained more than 10¹² in the lost time, about a year at full speed, would repeat.
