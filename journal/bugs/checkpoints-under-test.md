# Checkpoints and converted values under test

The finder of all these is an independent test of [checkpoints](../design/checkpoints.md) and of
[converted values](converted-values-in-typescript.md), on real processes.

## Finds

| what happened | cause | now |
|---|---|---|
| In TypeScript, two edited rows had times that are read as one `Date`. The one that was stored exactly got the other's nanoseconds or offset. | Only converted leaves were looked at for another claim on the value. | All leaves are, so the write is refused, as in Python. |
| A put of 12,000 rows took 5.7 s in TypeScript if the schema lower-cased a field, and 32 s if they had one time and were all edited. | Each row searched all others for its pair, and each compared all stored times again. | 0.8 and 1.0 s, which is under four times the cost of 1,200. Rows are found by their rarest leaf. |
| In Python, 20,000 edited rows with distinct unknown states took 3.9 s, and 2,000 took 0.13 s. | A search in a list. | 1.2 s. |
| Go and TypeScript refused to edit a row whose amount was stored as `"19.90"` and is written by its type as `"19.9"`. Release `c0b31c01` allowed it. | Only numbers outside strings could have two spellings. | It is written, as in Python. |
| A checkpoint that another program sent to the wrong namespace was told that its worker had lost the run. | One message served both. | It is told that the namespace has no such run. |

The times are single runs on a crowded machine, in CPU seconds.

## What held

Workers of all three SDKs shared one workflow, with a `worker` token, on three secured nodes with `--follower-rows always`. Its calls ran alone,
side by side, across continue-as-new and as compensations. They failed, timed out and ignored their contexts at random, and their ids had
braces, colons and `@`. Another program sent checkpoints over HTTP with current and old tokens. Nodes and workers were killed, frozen and
stopped, two partitions were split, and runs were canceled, paused and terminated. Each checkpoint's answer was recorded, and checked against these promises:

- A confirmed checkpoint is stored once, and a refused one never.
- No two attempts have one token. Nothing of an attempt follows a later attempt's mark, the call's record, a pause, a terminate or
  the first record of a compensation.
- Each page is stored once and in order, and a call's result is that of the attempt which wrote last.

| build | runs | records | broken promises |
|---|---|---|---|
| plain | 695 | 50,982 | 0 |
| the race detector in one node and in the Go worker | 618 | 40,981 | 0, and no race |
| plain, after the fixes above | 712 | 51,323 | 0 |

Nine in ten cancels ended their call within 1.0 s. The slowest took 8 s, and workers were frozen for 7 s.

Against a node of `c0b31c01`, and against format 12, a checkpoint blocks its run in each SDK, and the run completes after the raise.
The examples of that release's SDKs run against a raised node. A token with `read`, or of another namespace, is denied.

## Leads

- A token names no namespace or cluster. Sent to the wrong one, it would pass if a run there had the same id, epoch, place and failures.
- A Python worker learns of a node that is too old for `cancelable` only that "the request uses something that this node does not know".
- At its time-out a TypeScript call is abandoned at once, and a Go call a second later. So only the latter can make a last checkpoint then.
- A TypeScript schema that reads `"1.50"` as a number, or that derives a field which the code then leaves stale, still cannot edit such a row without `dropping`.
- A TypeScript swap with an idempotency key is refused even if the stored time is only spelled in another way. That is from reading.

## Changed tests

A second reader, a model, has read the diffs. The fake model in `test_agent.py` takes `say`, and its assertions are the same. The conformance
subjects and the fuzzer's trial have only gained a step, an option and hooks. No check was lost.
