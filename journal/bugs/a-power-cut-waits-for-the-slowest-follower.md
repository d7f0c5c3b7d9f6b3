# KO18, KO19: after a power cut of all nodes, a group waited for its slowest follower

The benchmark on six machines found it, at `4b456cfb1` with cold state and 80,000 steps a second. Two machines lost 30 to 50% of their time to their hosts, and their followers had up to 2,600 entries
that they had logged and not applied. Then all nodes lost power. The other four had applied their logs within 10 to 16 s, and sat idle as `unproven`. After 125 s, 7 of 18 partitions had no leader.
A later run at `02c58898f` passed its audit. Its first partition had a leader after 9.5 s, half of them after 12.7 s, and the last after 94 s.

**Causes.**

- A report counted only once its node had applied what it knew to be committed, since a newer table of members might lie there. After a reboot each replica needs the reports of all others.
- The slow replica was proven first, and campaigned at each time-out. Before each campaign Raft looks for a table among all unapplied entries, on the loop. That read 160 to 680 MB a second.

**Fix.** A replica searches its committed log for tables once, off the loop (`replica/tables.go`). Its reports and Raft's look both go by that.
[The proof](../design/old-disks.md#a-report-without-applying) has a new part, and [the design](../design/after-a-power-cut.md) has the options and the figures.

**Tests.** `TestAGroupServesAfterAPowerCutWhileAFollowerAppliesItsLog` and `TestALaggardWithoutALeaderDoesNotRereadItsLog` were expected to fail. The others in `replica/laggard_test.go` are new,
and so are the simulator's in `simulation/laggard_test.go`, with five mutants.

## Open: a split or a move that the laggard has not applied

Both cost only time, and end when it has applied that far.

| what waits | why | what might mend it | test |
|---|---|---|---|
| The new half of a split | The laggard has no replica of it yet, and so nobody reports. | Its node could report as an empty disk. That needs the argument for founders again, and was not begun. | `TestANewHalfServesAfterAPowerCutBesideALaggard` |
| A group whose members have changed, if the laggard alone has the best log | The others help to elect no shorter log, and Raft lets nobody stand with a table to apply. | The others could fetch the log's end without a leader. It was not begun. | `TestAGroupServesAfterAPowerCutThatLeavesTheBestLogWithUnappliedTables` |
