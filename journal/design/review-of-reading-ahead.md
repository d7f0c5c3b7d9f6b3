# A second reading of reading ahead, and of three changed checks

## Reading ahead

No further wrong answer was found. Only the last two rows were forced with tests, and the others were judged by reading.

| suspicion | why it does not hold |
|---|---|
| A query changes itself in an attempt that fails. | `Browse` concludes first, and works on a copy of its draft's page. `DescribeRun` notes its uid after its last read. `Changes` is never attempted. |
| A cache is left half changed. | An object is read before it joins its table. Sequences load their ranges, and tables note their gaps, within scans, which never miss. No attempt loads a session. |
| A turn is given for a reply that is dropped. | A claim concludes before it lends any. A reader's attempt only fetches its key. |
| A miss escapes, or is taken for a bug. | `recoverBug` knows it. Outside `guarded`, an attempt only settles the caches, and no write-back reads. |
| A fetched row is stale. | Only a flush changes a row, and its end drops that row, also from a fetch under way. The collector keeps the numbers of segments. A range keeps no rows. |
| A query is attempted for ever. | The count begins again only after an attempt that succeeds. |
| A read is too old, or crosses a split or a snapshot. | Each attempt asks again whether the replica serves and owns the slot. A closed store ends every wait. |
| A claim waits across a split or the end of a lead. | It gets `lease_lost`, as its retry would, or its link is closed, as for all commands in flight. |
| A claim waits across the loss of its lease. | It brings no run: `TestAClaimThatLosesItsLeaseDuringAFetchBringsNoRun`. |
| Flushes between attempts cost a stream's reader records. | They do not: `TestAStreamIsReadWholeAmidFetchesAndFlushes`. |

Two small costs remain. A query that is withdrawn during its fetch may then be parked until its deadline. And a value counts toward a generation's 2 MiB
only once it has come, so a burst of rows of 8 KiB can take tens of MiB, until later wants turn the generations over.

## Changed checks

| check | verdict |
|---|---|
| The fuzzer's followers, with stand-in forks | As strict. The old check was wrong, since a fork takes its source's followers. The new case demands an unbroken chain to a live fork, which has the same ticket and answers under the source's id and uid. |
| The fuzzer's timers and signals, with `UndecidedUntilMs` | Right, and unchanged for all other waits. The old check refused every undecided wait, which the rule allows. Such a wait must have a signal, a deadline and a timely next look. The check does not demand that the clocks ever disagreed, so by itself it would pass a wait that is undecided without cause. |
| Python's `test_writes_apply_once_though_responses_are_lost_and_tasks_canceled` | Stricter. One canceled add that applies twice now fails it, and the old sum hid that. The seed, the rate of loss and the other assertions are the same. It passes if no canceled add applies, which is a right outcome. |
| The replica's tests, for a fetch that hangs | Only additions. The hook in `proc_test.go` is off in all earlier tests. |
