# G13 and T7: a codec that failed decided a run's path

Found by the review of the whole system at `83aab9c`.

## How it showed

A worker that lacked a key failed a run for good, or took its `catch`, where it should have blocked it. That happened with a job that a step had popped, with a read whose error a commit replaced by its own, and in TypeScript with the input of `continueAsNew`.

## Cause

These places handed the codec's error to the user's code, where all others block the run.

## Fix

A popped job is opened with the step's record, and the new input is sealed as any step is prepared. A codec's failure in a read overrides what the function makes of it. In Go a run that returns `ErrCodec` is blocked too, as it already was in TypeScript.

## Test

`TestARunIsBlockedAndDoesNotFailWhenItsWorkerLacksAKey` and `caught-codec-error.test.ts`.

## Cost

A plain message that begins with `keelson.encoded:` is stored with a space before it.

## Relatives

- A failure's message, or a popped job's last error, that cannot be opened now blocks the run, in both SDKs. It was handed to the code in its encoded form.
- In TypeScript, a write that a Tx refuses as a misuse now also overrides the function's own error, as in Go.

## Review

A second reader had a Go worker without the key read through the client in a call with one attempt, mark such an error as permanent in a commit, and ignore the error of `GetTx`. Each run was blocked, and none failed.
