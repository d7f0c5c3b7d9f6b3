# G8: a watch lost a change when the payload codec failed

Found by the review of the whole system at `83aab9c`.

## How it showed

`Changes` ended with `ErrCodec`. Called again, or resumed from its cursor, it never gave that change.

## Cause

The position was moved before the value was opened.

## Fix

After a codec's failure the position is put back before the change, in both SDKs. A value that is not of the watch's type is still passed over after its error, as the documentation now says.

## Test

`payloads_test.go` and `codec-outage.test.ts`.

## Cost

A change that no key opens stops its watch until the caller begins a new one. A job that no key opens no longer becomes a dead letter: it takes up one of a consumer's places for a second at a time, with a warning, and holds up its order key.

## Relatives

`Consume` released a job that the codec could not open, which used up its attempts. Both SDKs now give it back as unseen, after a second. The caller of a lone `Pop` gets the job with the error, and decides for itself.

Lead 24 is in the same loop. TypeScript's watch could be woken for an arrival that it had already taken, and now waits again if there is none. That was found by reading, and `watch-wakeup.test.ts` shows it.

## Review

A second reader watched three partitions in Go through a codec that failed every third time, with five changes to a transaction, and went on in turn with the same watch and from its cursor. Each of 50 changes came once. Lead 24 was real: with `if` in place of `while`, two empty pages that come one microtask apart make the watch throw.
