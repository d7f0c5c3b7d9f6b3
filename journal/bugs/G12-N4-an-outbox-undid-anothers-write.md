# G12 and N4: a step's outbox undid another's write

Found by the review of the whole system at `83aab9c`.

## How it showed

A step read a balance of 100 through the client, another client deposited 1,000, and the step sent a put of 70 through its outbox. The deposit was gone, with no error, in both SDKs.

## Cause

The search for keys that were read and then overwritten looked at the step's own effects, and not at the sent ones.

## Fix

A put or a delete in the outbox, of a key that the step has read, is a misuse and blocks the run. The message advises an add or a step of its own.

## Test

`steps_outbox_test.go` and `outbox-overwrite.test.ts`.

## Cost

Code that did this is now blocked until it is changed. So is a step that sends a put or a delete after more than 4,096 reads through the client.

## Relatives

A key that was read through the Tx and put through the outbox is refused too, since the write comes after the commit that checked the read.

## Review

A second reader tried in Go a scan before a delete through the outbox, and a read after the put with an unrelated context, and in TypeScript a read before a delete. Each blocked its run. A step that read one key and sent a put of another completed.
