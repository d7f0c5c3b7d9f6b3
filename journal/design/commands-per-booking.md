# Fewer commands for a booking

A booking sent seven commands of its own: push, reserve, announce, wait, signal, charge and finish. It also shares in two claims,
and reads the truck's key. Each command costs a request record, and a load and a save of the run, on three replicas. One of
them could be saved.

## Kept: the last call and the run's end are one command

Whether a step is the last shows only when the code has gone on from it. For a `Call` that is safe. The worker knows the outcome
before the partition does, and code between steps may do nothing that can be seen. So `Call` returns at once, and its record is
sent when the code shows what comes next: with the end, or before the next step starts. A panic or a mismatch waits for the record
too, or the call would be repeated at every back-off. If the record is refused, the run is replayed from the failure that is
recorded in its place. Branches of `Parallel` do not run ahead.

| | apart | together |
|---|---|---|
| `Execute` of a workflow with one call, three nodes in the test's process, ms | 1.84, 1.90, 1.93 | 1.31, 1.40, 1.33 |
| `sprint.json` at 130,000 steps a second on 32 Xeon cores: node µs a step | 121, 119 | 121, 119 |
| the same: worker µs a step | 41, 45 | 42, 42 |
| seconds in `Apply`, in profiles of one overloaded partition on 8 EPYC cores | 6.0, 5.5, 6.7 | 5.3, 6.0, 5.8 |

We had expected 4% of the nodes' CPU, and **could not show it**: that is less than the runs differ by. The change stays for the
commit that it takes off the latency of short workflows.

The first version failed `TestFrozenWorkerStartsAndCommitsNothingWhenItWakes`. A worker that had been frozen inside a call, and
had lost its run, let the code go on to the next step before it found out. Now the code runs ahead only while the lease is sure
to be live. A worker that is frozen just after that check can still do so, and is fenced before any step starts.

## Not built

| idea | why not |
|---|---|
| A `Commit` together with the wait or the end after it | Its outcome is the log's to decide: it can conflict, and its result can hold a version or an offset. In another partition, the two could not share an entry anyway. |
| Staying in memory through the wait, to save the second claim | Built, and it saved nothing: [short-waits.md](short-waits.md). |
| The truck's key in the claim's answer, to save the read | The partition cannot know what the code will read, and readers of a busy key must take turns. |
| The ends of many runs in one command | A lease ends about two runs in the time of one entry, so they would have to wait for each other. |
