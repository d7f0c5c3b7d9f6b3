# PU7: a full history refunded a sound run

At 10,000 steps a sleep was refused. The worker recorded that as the step's failure, and the code passed it on.

| option | verdict |
|---|---|
| Workers block at the refusal | Workers of the last release would still fail runs. |
| Home blocks where it refuses | A refusal undoes its entry, may rest on a stale read, and can also come from a site or from the worker. |
| Home blocks when asked to record the refusal | Chosen. All paths meet there, and every SDK obeys `yielded`. The code is that of all limits, so home must go by the words. |

A blocked run used to be allowed its first call, so a loop of calls would have crept through the reserve. One that is blocked as full is not.

`HistoryUsed` counts the steps before a point in the code, so it replays alike. But a new test of it would end the code in the middle
of an old history. `ShouldContinueAsNew` is therefore true only past the history's end, and only if no lost holder can have begun a call there.
The first draft forgot that a cancel turns a continue-as-new into compensations, whose replay needs a yes too.
The census goes by a stored flag, since rows of format 5 were never counted in the new column.

Left: new code cannot free a run that is blocked inside a parallel step, and that block cuts off the calls of other branches, which are
made again under their keys. Parallel waits whose signals overrun a quarter of the reserve still fail as too large.

## A second reading of the SDKs

A bounded add to a key whose name had the words for a full history blocked its run for good, since the refusal quotes the name.
Home now wants the code `too_large`, and looks only behind the last quote.

Parallel signals that overran the reserve still failed their waits, and the run was refunded. Keeping them apart would let one terminate
make 256 MiB of dead letters. So the wait is withdrawn and its signal stays unread, and the next holder is blocked at it. The first
draft also ended the hold, and so lost a call beside the wait. Workers hand the run back by themselves.

Workers of each SDK were killed at eight points around `ShouldContinueAsNew`, half of them in code that did not ask yet.
All 16 runs completed, with one key for each call.
