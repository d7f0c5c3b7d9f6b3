# A transaction within the limits was too large on a busy key (Q3)

Found by the review of the whole system at `83aab9c`.

## How it showed

An edit read one key of 0.9 MiB and wrote four such. Alone it always committed. Beside three others it failed as too large, and as a step it failed its run.

## Cause

A value that is read in turn has no version yet, so its condition carries the whole value, which counts toward the command's size.

## Fix

If a command with such a condition is refused as too large, both SDKs take that for a conflict, and run the function again without a turn. A command that is too large by itself then fails as before.

## Test

`TestATransactionThatFitsAloneFitsOnABusyKeyToo` and `busy-size.test.ts`, each for a transaction and a step.

## Cost

Such a function runs once more, and then contends without turns. No format or message has changed.

## Review

A second reader found that the fix had caused a hang, in both SDKs. Any refusal as too large was put down to the turn, even that of a value of over 1 MiB. The function then ran without turns, and on a key that
stayed busy its reads were always stale, so the error never came: in Go it ran about 100 times in 15 s, where it had failed at once before.

The turn is now blamed only if the command is too large with the values of its conditions, and fits without them. `TestAMistakeAfterTheReadOfABusyKeyIsReported` and two more tests in `busy-size.test.ts` fail without that.
