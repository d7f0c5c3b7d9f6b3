# K18: a busy run took a repeated signal for a new one

Found by the review of the whole system at `83aab9c`.

## How it showed

A run read 18,000 keyed signals within a minute, and then accepted the first again.

## Cause

Only the latest 16,384 keys were kept, whatever their age.

## Fix

Keys that leave the tape move to rows of their own, which stay for the retention of idempotency keys. Only a run whose tape has overflowed looks there.

## Test

`TestARunRemembersItsLatestSignalKeys`, which used to demand that the first key be forgotten at once, and `TestAnUnreadSignalIsADuplicateHoweverManyHavePassedIt`.

## Cost

Format: a new table. Beyond 16,384 keys, each keyed signal costs a row, a chore and a look-up, and twice that if its mailbox is never empty. Speed was not measured.

## Relatives

A mailbox's tape forgot the key of a signal that was still unread in the same way, and has the same fix.

## Review

A second reader reran the case that first showed the bug, and found the changed test as strict as the one before.

Later, 20,000 keyed signals, half of them with a start, were read over four generations and a replacement of the run, with restarts. Every repeat was a duplicate, and no row was left in the end. With the fix taken out, both tests fail.
