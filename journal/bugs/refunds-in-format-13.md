# Owed refunds in format 13: three wrong answers

Found by an independent test of owed compensations and of the console, on real processes. Its load started, canceled, paused and terminated
bookings on TypeScript and Python workers, and those of `c0b31c01`. Meanwhile nodes were killed and frozen, workers were frozen, and a partition
was split. Each run's mark and letter were then compared with a bank's ledger.

| find | cause | rule |
|---|---|---|
| A refund that had reached the bank was marked `failed`, "terminated before its step was done". 24 of 7,207 runs; a pause was enough. | From its second attempt on, a call without a holder counted as stopped. But a holder may have lost the run within an attempt. | Once a hold has ended beside the call, it is in doubt. |
| A run that had failed was terminated with no mark or letter: 52 of those runs. With a bug in its first compensation, it stays open to that until a deploy. | Home knew of a failure only from a compensating step. | A run that has done something which could be undone is in doubt if it stands at a failed step, or is blocked by a bug with no step open. |
| The console said "It has failed" of a cancel that was done. | It took a gateway's 504 in JSON for the node's refusal. | A 5xx without `Keelson-Code` is no answer. |

The first fix of the first row looked only at calls that were not waiting for a retry. It left 2 of 8,803, whose later attempts had failed.
With all three, none of 9,337 runs was wrong, and the counts were the same after a restore.

**Tests.** Cases of `TestATerminateListsWhatTheRunWasUndoing`, and `TestAGatewaysErrorLeavesTheOutcomeUnknown`.

## Three more

The same test found these, and left them.

| find | rule | not chosen |
|---|---|---|
| *Act on all* above 1,000 runs went by its filter, and took runs that matched only later. | It lists up to 100,000, and shares their uids out among bulk actions, which divide the rate and are stopped together. Each searches only its own runs' ages. | The first 1,000 at a time: paused or signaled runs still match, so a second go would take the same ones. |
| Before the raise it was refused altogether. | The tab takes up to 1,000 runs one by one, by uid. It does not resume, since a resume by name frees the runs that a bulk action leaves paused over a doubt. | A bulk action for each run, by id prefix and age: two runs can share both. |
| Before the raise, a terminate's dialog promised a letter. | It asks for the format, and says what holds in it. | |
| A refund that its `Timeout` had abandoned could still succeed, and was marked `failed`. | A compensating call that has failed with the cause `keelson.deadline_exceeded` is in doubt. The first guess, that home has only the error's text, holds only for an attempt that is retried. | Reading that text: it is the user's, and may be encoded. |

**Tests.** `TestACompensatingCallThatRanOutOfTimeIsInDoubt`, and the console's from `TestMoreRunsThanOneBulkActionCanNameAreAllTakenAndNoOther` on.

## Left

- Code that fails with no failed step just before, as after a time-out, a parallel step or a result that it dislikes, looks like code that goes
  forward until it sends its first compensation. Only the SDK could tell. Nobody has been told of that failure, so the terminate
  simply comes before it.
- A retry has only its error's text. So a refund that timed out is still marked `failed` if its run is terminated in the back-off, or if a later
  attempt fails otherwise. So is a parent that passes on its child's error. The guide says that `failed` means only that no success was recorded.
- The count on the console's first page leaves out a run that was replaced, and one that ended before the raise. Their letters stay.

## Leads, not tried

- A refund that has failed for good is marked only when its run or generation ends, which a later compensation or a long wait may put off.
- A terminate with a payload codec, or with hundreds of open compensations and a full history.
