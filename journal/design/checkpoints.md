# Calls that checkpoint, and can be canceled

## The problem

A freight marketplace that was built as a new user would had a job of 20 minutes. A cancel did not reach its call, which worked on
for 56 s, until a deploy. After a worker froze, 19 of 20 jobs wrote a page twice. Temporal has heartbeats, whose details are not
in one transaction with the job's output, and DBOS's streams repeat when a step does. Both were only read.

A prototype of 35 lines spelled the run's hold as a job's lease. **Its figures:** 0 of 40 frozen jobs repeated a page, against 40 of 40
without it, and three cancels took 0.1 to 0.7 s.

## What names an attempt

| token | verdict |
|---|---|
| The hold, as in the prototype | It passes a failed attempt while the next runs under the same hold, and a call that is recorded. The fuzzer finds a token without the count of failures within a second. |
| The hold, the place and the count of failures | Chosen. All three are in the run's row, so a checkpoint reads the run and its lease, and writes neither. |
| A counter of openings in the open step | It would also tell uncounted attempts apart. But it is state in every open call, and each attempt after a back-off would need an entry to raise it. Not built. |

Forks, continue-as-new, a reused id and a resume need no rule, since each takes a new claim, and so a new epoch. A recovery and a
restore void all leases and leap the counter that epochs come from. Both halves of a split go on from one counter, and the run is in one.

Reading for sequences showed two holes in the chosen token. Both are closed in the worker, and only for code that has asked for its token.

- **An attempt that is put off is not counted**, so the next has the same token. And it is put off just because a request has stalled,
  which may be a checkpoint that arrives later. So the worker lets the run go first. The price is that the branch waits for the calls
  that are under way in other branches, as it does after an abandoned attempt. Between the end of the back-off and the end of that
  hold, the old token passes again. No later attempt can have begun then.
- **A late success** could be recorded while the next attempt had streamed half of another answer. So it is dropped.

A node gives a thin worker the token with every attempt, so `RemoteResult.used_token` says whether these rules apply. To apply them to all
would have taken late successes from every Python call.

## Cancels

The watcher of a long call already asked home every second, and noted `cancel_requested`. It now ends a cancelable call's context.
Nothing else changes: the code is waited for, so the barrier before compensations needs no new member. A failure goes home as a retry,
which home turns into the cancel with its reason. A parked question would be quicker, but would cost a parked request for each long call.

Cancelable is not the default, since a call that is cut off may have had its effect without a result to compensate.

## Wrong guesses

- The first test of a stalled checkpoint passed without the worker's rule, since a lone call lets its run go during that back-off anyway.
  It needs a second branch that keeps the hold. With the rule taken out, it then fails in all three SDKs, and so does that of a late success.
- The thin link only confirms a transaction without effects, and passes over conditions that are refused as invalid. An empty checkpoint would
  have succeeded before the raise. It is sent as a command.

## Figures

Ten seeds of the fuzzer applied 1,603 checkpoints and refused 5,258, through 27 splits, 18 recoveries and 221 forks.

On three nodes, 60 jobs were shared by workers of all three SDKs, through six freezes and three kills of a worker, six kills of a node, six pauses
and a split. Their 533 attempts wrote 499,494 pages, each once and in order.

`TestTimesOfCheckpoints` ran twice on one node and four cores, on a machine with a load average of about 75. That noise is larger than
any effect of the size, and stolen time was not recorded. Times are for one checkpoint after another, with an append and a put,
or one add over HTTP and from the command line.

| interface | count | each, in ms | ten times as many |
|---|---|---|---|
| Go | 500 | 11.6, 0.8 | 1.1, 1.1 |
| TypeScript | 500 | 7.7, 1.4 | 3.3, 1.4 |
| Python | 500 | 2.3, 11.7 | 2.1, 3.0 |
| HTTP | 500 | 12.1, 1.4 | 3.0, 1.9 |
| the command line | 20 | 29, 161 | 30, 51 |

From the cancel of 20 or of 200 calls that had just begun to the end of the last run took 1.0 to 1.1 s.

A call that does not checkpoint allocates nothing more in Go, and the new flags lie in padding. For a Python call the node makes one more string.
