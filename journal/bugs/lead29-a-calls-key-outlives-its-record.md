# Lead 29: a write under a call's key can apply twice

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

By reading. The guide said that a write which a `Call` makes through the client, under the call's key, applies once. But the record of an idempotency key is deleted after its retention, and a call has no last
attempt: its run can be paused or blocked for longer than that.

## Cause

The partition that takes the write sees only a string that the user's code has passed on, perhaps changed, and perhaps through another service. It cannot know which run may still send it.

## Fix

None is possible within bounded memory. To recognise every repeat, the partition would have to keep every key for ever. Nor can the worker refuse a late attempt in its place: home does not hear of a call before its code
has run, so an attempt after a long outage may as well be the first, and it is not known whether the code writes to Keelson at all.

The guide now gives the bound, which is that of any idempotency key, and of any outside service. It also names the way that has no bound: a `Commit`, whose write is recorded together with its step.

## Test

None, since no behaviour has changed.

## Cost

None.
