# Select, updates and races

A freight marketplace that was built on format 5 showed the gap. With plain signals, 999 of 1,000 acceptances of 200 tenders were told
"accepted", and 799 became dead letters. A request with an answer took 46 lines, and 85 of 300 were never answered.

## What was built

- **A wait is a list of sources.** Apply takes the one with the lowest time and number. A child's end now gets a number from the same counter
  as a signal, kept in its `Child` row, so that only the winner's payload is read. The event names its source and not a case's index, so code can reorder cases.
  A wait for one signal keeps its old fields, which the run's object holds without encoding.
- **An update is a signal with an id**, and a row for its outcome. So it got starts, uids, limits, hand-over, rights and routing with no new code.
  A wait moves it to a third mailbox. Every mailbox is closed in the end, and the drain that makes dead letters gives updates their outcomes. No way to end a run needed a rule of its own.
- **An answer is a sent effect.** Home applies it with the step's event, before it saves the run, since that save may conclude a termination which has waited for the step.
- **A race is a parallel step whose branches end with a `WIN` step.** The run's row keeps the winner until the join, and `cancelOf` answers for both a cancel and a loss.

`Step` has no new field.

## What was considered and not built

| option | why not |
|---|---|
| The step after the wait is the handler, and its outcome the answer. | A run could not make a call before it answers, nor answer five bids in one commit. A handler that sets a variable would also break at a replay. |
| A kind of step that names the update which it answers. | It needs a field in `Step`, and every path of a commit through another partition would have to carry it. |
| Updates in a name space of their own. | One mailbox keeps one order. An update that meets a signal's code is set aside, so its caller gets an error at once and does not hang. |
| "Not applied" for an update that was taken, if no step with effects has followed. | A fork can copy the wait and act on it, and a lost worker may have begun a call. So it is always "outcome unknown". |
| The worker picks the winner, and records it in the join. | A crash before the join could pick another, after the first loser had compensated. |
| A loser waits for its children in the SDK. | Three SDKs would track children. The scope counts its losers instead, and the existing wait before a compensation uses that count. |

A loser's compensation first looked like any other. That would have canceled every child of the run, and forbidden every later fork. Both now ask whether the branch has lost.

## Known costs

- A win goes through all members of the run's scope, in batches, to find the losers' children.
- While a loser's compensation waits for children, no other branch of the run goes on.
- A loser may have read a signal. Giving that back would be wrong if its code had acted on it.

## Figures

`BenchmarkSelect` in `internal/client/sdktest` has three nodes, three partitions, the worker and the callers in one process, on three cores of a crowded machine.
Each answer commits an add on another route. These are the best and the worst of three runs, from the start until all callers are told and the run has ended.

| | usual size | ten times that |
|---|---|---|
| carriers of one tender: 5 and 50 | 6.8 to 6.9 ms | 11 to 15 ms |
| sources of its select: 5 and 50 | the same | 10.2 to 10.5 ms |
| tenders at once: 200 and 2,000 | 109 to 140 ms | 0.63 to 1.08 s |
| updates that one run answers: 100 and 1,000 | 0.41 to 0.54 s | 4.5 to 5.1 s |
| branches of a race: 5 and 50 | 13 to 15 ms | 33 to 43 ms |

Nothing grows faster than its size. One run answers about 200 updates a second there, since each takes its two steps in turn.

The booking does not pay for it. On `BenchmarkPeak` with 50,000 bookings, five runs in turn had a median of 28.3 µs on the loop before, and 28.4 after.
