# Followers take the leader's rows

## The problem

Every replica executed every entry, so two thirds of the views' work and of the reads for sleeping runs were repeats. At 80,000
steps a second, executing took 58 of the nodes' 111 µs for a step. The floor for a follower is to copy the rows that survive a
stretch into its active layer, which a prototype did in 4 µs a step, sending included.

## The options

These are a prototype's figures, for pairs side by side with one partition at 15,000 steps a second.

| option | the nodes' CPU | verdict |
|---|---|---|
| Both followers take rows every 100 ms. | −22%, −19% | Built. |
| Every 250 ms. | −24%, −21% | No. Restarted replicas took up to 17 s to count as caught up, against 5. |
| Only one follower does. | −9%, −11% | Half the gain for the same code. It is what happens when only one is short. |
| Followers take flushed files, or one keeps only the log. | up to 12 µs better, estimated | No. A failover would replay seconds of log. |

## Where the product differs from the prototype

- **An undo cancels its notes.** In the prototype each rollback voided the stretch. Only `Shed`, a split, an undo over 64 KiB of notes
  and rows over 8 MiB do so. Four seeds of the simulator had 7 void stretches, and 11,026 that were taken.
- **The layers count their changes**, and so do the notes. A write that bypasses the notes voids them. That does not cover hints:
  `Shelve` arrived meanwhile, and a follower that only took rows would not have shelved. It travels as a note of its own.
- **Raft still hands out 1 MiB at a time.** The prototype raised that to 8 MiB, to see a stretch's end, and then read too far ahead on
  cold data, which a second patch bounded at 768 kB. A follower here asks its log for the last entry, and drops the others as Raft hands
  them out. So it looks no further ahead than before, and not at all at entries for which it has or expects rows.
- **A recap** has the topics that were woken and the count of commands. The prototype woke all parked reads at each stretch, and left the
  followers' rates of commands wrong. Taking also records the entries as applied in the witness, or an operator could refuse one of them.
- **The follower waits by [how long ago the leader has applied an entry](catching-up.md)**, and not by the age of the last message, so a slow link cannot leave it ever further behind. After
  three vain waits it asks for nothing for 10 s.
- **A follower that lags keeps its oldest stretches**, executes up to them, and leaps.

## The policy

The follower asks, in each of its Raft messages, and names its build there. `hosting/need.go` has the marks, which were reasoned
and not tuned. Rows lower the very readings that called for them, most of all on a node that leads nothing. So the low marks lie far below the
high ones, and a latch that let go too early holds twice as long the next time.

Rejected without building: an estimate of what the load would be without rows, which is 32 times a noisy reading on such a node.
So was discounting the vote of a follower that has copied its digest, which leaves a damaged third replica unrepaired. [A later test](../bugs/rows-under-test.md)
built that, and has most of the figures that are missing below.

## One voter checks

Rows repeat [whatever the leader has got wrong](../bugs/KO4-nobody-checks-a-busy-leader.md). So unless it is told `always`, a leader chooses a *checker* as each stretch begins, and sends it none of that stretch.

- It is a voter that is not outgoing, was heard within 0.3 s, and trails by at most 32 MiB of log, or half of what is kept. If there is none, or states are known to differ, nobody gets rows.
- One that executes anyway comes first, and then the one on the next node. A checker that trails by 2 MiB [changes places](catching-up.md#the-checker) with the other follower.
- The leader is never slowed for it. With no checker all execute, and the bound on a follower's backlog holds as it does with `never`.
- What a checker has yet to execute stays unchecked if it is then rebuilt. To close that, rows would have to wait for the checker, and so for the slowest follower.
- Each flushed state names its own node as a giver, which only another node heeds. So a snapshot has no vote until all have agreed, even after a restart, and needs no new field.
- A replica that opens such a state names itself as a giver in its digests. So it has [no vote after a failed check](../bugs/a-snapshot-votes-after-a-failed-check.md) either.

The leader and its copies against the checker are a tie. So a damaged checker is not rebuilt by itself either, since the two look alike.

**The cost** is about a tenth more of the nodes' CPU while they are short of it. Three nodes shared one core, on a machine that was busy with other work. "Before" is `f3fb8e5f` with an unused format 14. The runs took turns, all audits passed, and under 0.1% was stolen.

    tidewell bench workloads/sprint.json --nodes 3 --partitions 1 --node-cores 1 --rate RATE --follower-rows MODE

| bookings a second | build and mode | nodes' µs a step | steps a second | p99, ms |
|---|---|---|---|---|
| 2,500 | before, `auto` | 62, 66, 66 | 12,514, 12,517, 12,281 | 147, 635, 512 |
| | after, `auto` | 67, 77, 73 | 12,521, 12,042, 12,208 | 72, 938, 606 |
| 3,000 | before, `auto` | 61, 56, 58 | 15,202, 15,000, 15,079 | 2,556, 418, 741 |
| | after, `auto` | 63, 61, 74 | 14,977, 15,954, 13,445 | 578, 1,057, 7,045 |
| | after, `never` | 64, 103, 73 | 14,784, 9,675, 13,624 | 373, 12,386, 4,047 |

3,000 is at the edge of that core. The old build kept up in three runs, the new in two, and `never` in one. Cold data, where rows also save reads, was not measured.

## What it gains by itself

One run each of a 14 s `sprint.json` at 2,000 bookings a second, with three nodes and one partition. They shared four cores with the
worker and the generator, on a crowded machine. All audits passed. **Each run lost over 3% to the host, so these are only indications.**

| `--follower-rows` | nodes' µs a step | stolen | taken, executed, checked | MB of rows, to both |
|---|---|---|---|---|
| `never` | 118 | 3.6% | | 0 |
| `always` | 85 | 3.9% | 374, 12, 12 | 194 |
| `auto`, which found the cores short | 108 | 24% | 335, 9, 10 | 271 |
| an earlier pair: `never` | 160 | 30% | | 0 |
| `always` | 107 | 3.6% | 388, 8, 12 | 233 |

That is about 3.5 kB of rows for a booking and follower at best, where the prototype had 2.3. The bytes include the run's set-up, and
the runs that fell behind sent more; the rest has not been looked into. The largest node held 670 MB with rows, and 505 without; in the earlier pair, 403 and 397.

Not measured: `auto` on idle cores, where it should send nothing; cold data; a narrow link between real nodes; TLS; and a failover's gap.

## The checks

A copied digest proves nothing, so the simulator sums each replica's rows at every comparison of digests. The benchmark's audit and chaos
have each replica sum a copy, through `SumRows`. Seeds have rows off, on and changing by turns. Seed 1 caught each planted bug:

| bug | caught by |
|---|---|
| `rows-lack-a-deletion` | the comparison of rows |
| `rows-leave-out-the-caches` | a client's read of an old version |
| `rows-keep-an-undone-write`, `rows-taken-in-mid-stretch` | the assertion that a series grows at its end |
| `views-outlive-taken-rows` | the assertion that only the last views are used |
