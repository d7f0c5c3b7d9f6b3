# V4: forks that an older worker had met passed their limit

Found by the review of the whole system at `83aab9c`.

## How it showed

Under a concurrency of 1, six forks were in their calls together.

## Cause

A fork that was blocked before it had begun gave up its permit, and a newer worker took it from the line of blocked runs without one.

## Fix

A blocked run asks for its permits and keeps them, whether or not it has begun. It is in that line only while it has them.

## Test

`TestAForkThatWaitsForNewerCodeKeepsToItsLimit`.

## Cost

A fork that waits for newer code takes room under the limit meanwhile, as other blocked runs do.

## Relatives

A rate limit uses the same permits.

## Review

A second reader sent random commands through the views for over six minutes, on two replicas with splits and restarts, and with the commands that used to show this bug. Nothing failed.
