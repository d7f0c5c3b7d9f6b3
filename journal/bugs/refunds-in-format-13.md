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

## Left

- Code that fails with no failed step just before, as after a time-out, a parallel step or a result that it dislikes, looks like code that goes
  forward until it sends its first compensation. Only the SDK could tell.
- A refund that its `Timeout` has abandoned may still succeed, and is marked `failed`. Home has only the error's text, which the letter shows.
- The count on the console's first page leaves out a run that was replaced, and one that ended before the raise. Their letters stay.
- *Act on all* above 1,000 runs takes runs that have come to match since the count, as its dialog says.
- Before the raise, the console's dialog for a terminate promises a letter that format 12 does not write.

## Leads, not tried

- A refund that has failed for good is marked only when its run or generation ends, which a later compensation or a long wait may put off.
- A terminate with a payload codec, or with hundreds of open compensations and a full history.
