# A budget for each entry

A committed entry is applied by every replica, and again after each restart. An entry was limited to 1,024 commands and 1 MiB, but nothing limited what
those commands made a replica do, and a command of fifty bytes can read or write many megabytes. Four ways to stop a partition were found by reading the views and
trying them. Every request in them was within the documented limits.

## What was chosen

**The state transaction counts work.** A row that is read, written or deleted counts for its size and 256 bytes more, so one number bounds both rows and bytes. Reads count
although a row in memory costs almost nothing to read, because all replicas must get the same count, and on another replica that row may be on disk.
[`state/budget.go`](../../internal/core/view/state/budget.go) has four thresholds on that count, and [docs/limits.md](../../docs/limits.md#the-work-of-one-entry) says what users see of them.

- **An entry leaves out the commands that it has no budget for**, and the leader logs them again. Each phase of an entry has a budget of its own, so commands cannot starve timers.
- **The line that used up the budget goes to the back.** Other clients' commands are then first in the next entry.
- **A relay batch is applied in part, and refused.** The sender already repeats a refused batch, and the receiver already skips what it has applied, so the sender needed nothing new.
- **Work that fans out becomes messages from a partition to itself.** They are handled at once while the budget lasts, and after that go through the outbox. While a slot has
  such a backlog, newer messages for it follow the same way, so their order holds.
- **A transaction is refused between two of its operations.** A single operation is never refused for its work, since a run must always be able to end. Each has a bound by construction.
- **A panic is the last resort**, at 192 MiB for one item and 8 MiB for one row. It is handled like any other bug in a view, and so costs that item alone.

## What was not built

These were weighed and not built, so they have no numbers.

- **Refusing the commands that are left out**, as was done for large replies before. It needs no code in the leader. But whoever stands behind a flood is refused again and again, and a renewal among them loses its lease.
- **Sending every message between runs through the relay.** It needs no backlog. But a child in its parent's partition would take one more commit to start, and one more to end, and so would a step's outbox.
- **A budget of time.** Replicas would disagree on where it ends.
- **Telling a run's followers of its end a few at a time, from its own row.** The run may be removed meanwhile. So a large result goes to them from a copy, in the table `Endings`.
- **Answering a pop or a redrive with nothing when its scan gives up** among the other half of a split. Its client would take the queue for empty. The command is left out of the entry instead, and
  keeps only how far it has come.

## Numbers

All are from one virtual machine of 32 cores, whose load average was between 80 and 350 from other work. Memory and work hardly depend on that, but times do.
"Before" is `3933419`, and "after" is `2c7af5b`.

Real nodes, driven through the Go SDK. Memory is each node's peak resident size.

| case | before | after |
|---|---|---|
| Three nodes, two partitions. Eight runs of 200 branches read one key of 1 MB, which is rewritten for 30 s, with pauses of 100 ms. | 3,332, 3,605 and 3,406 MiB after 11 s, where we killed them | 839, 705 and 620 MiB. All runs ended after 40 s. |
| Those nodes started again, with no client | 3,637, 3,061 and 3,433 MiB after 5 s, where we killed them | 443, 452 and 570 MiB in 20 s |
| One node. 1,000 schedules with `, * * * *` | 52 s, for all of which another client's put waited | 0.9 s, and that put waited 0.3 s at most |
| One node. 400 forks at once of a run of 8 MB | 4,907 MiB. Answered in 5.5 s. | 856 MiB. Answered in 43 s. |

The forks are answered later because the node now waits for the disk to take their 3.2 GB, where before it kept them in memory. Another client's slowest put took 5.0 s before and 6.3 s after.

The views alone, in the tests of `workflow/budget_test.go`. The first column is with the thresholds switched off, and with the refused values kept.

| the costliest entry of | without | with |
|---|---|---|
| 60 refused steps on a key of 1 MiB (with the budget: 200) | 3,601 MiB | 16 MiB |
| a cancel of a chain of 20,000 runs, or of a tree of 16,513 | up to 24 MiB, and more for more runs | 4 and 16 MiB. Also 4 MiB for a chain of 2,000,000. |
| 12 forks of a run of 7 MiB | 168 MiB | 28 MiB |
| a result of 1 MiB for 64 followers | 193 MiB | 67 MiB at first, and 18 MiB with `Endings` |
| forgetting 48 children with results of 1 MiB | 96 MiB | 21 MiB |

**What counting costs.** This machine has no performance counters, so `BenchmarkBooking` ran under Cachegrind. These are the instructions for one booking, with the test's own share,
from the difference between 200 and 1,200 rounds. Allocations did not change.

| | instructions |
|---|---|
| just before the budget, in two runs | 465,200 and 467,000 |
| with counting behind a function call | 470,900 |
| with counting inlined | 468,500 |
| and with a cheaper `api.Route` | 463,600 |

Counting itself takes about 2,200 instructions of a booking. The last row pays for that elsewhere.

## Wrong guesses

- We expected the order of arrival to be good enough within an entry. An existing test showed that a small command then waited for eighteen entries behind other clients' large ones.
  So a command that fills an entry by itself now goes last in it.
- We expected the trouble to be in applying. A leader also did unbounded work of its own: see [bugs.md](../bugs/bugs.md#one-request-could-stop-a-partition).
- The simulator's audit took an empty page of a watch for the last one. With tiny budgets that failed 36 of 40 seeds, although no change was lost. It now reads on until the position stands still.
- The simulator's first trees passed with a planted bug that dropped every cancel which was left for later. Their runs had let go before all their waits were open, so no cancel ever
  outgrew its command. `TestSeedsWithLargeValuesAndTrees` now catches that bug in its first seed, and also a relay batch that is acknowledged when only a part of it was applied.

## What is still not bounded

- A replica cannot tell that another counts work differently until an entry is full, since digests cover only writes. The saved logs of each format hold builds to one count, on the paths that they take.
- Deleted rows that Pebble has not compacted away cost time to step over. They differ between replicas, so they cannot be counted.
- A budget bounds one entry, and not a client. Whoever keeps sending costly commands keeps the partition busy, and others wait for their turns.
