# G2: callers who awaited runs kept their client's worker from claiming them

Found by the review of the whole system at `83aab9c`.

## How it showed

With over 16,384 callers in `Execute` or `Await` on one partition, a worker on the same Go client got a few claims every 30 seconds.

## Cause

All waiting requests shared one bound, and queued for it in order. A claim is one too, so it stood behind the waits that only it could end.

## Fix

A lane has a room for each purpose: requests that do not wait, a worker's claims and renewals, its open steps, pops, followers of streams, and all other waits.

## Test

`TestWaitingRequestsDoNotKeepOutThoseOfAnotherPurpose` and `waiting-room.test.ts`.

## Cost

A partition's outstanding requests are bounded by six times 16 MiB in Go and four times in TypeScript, where it was twice.

## Relatives

- `Queue.Consume`, consumer groups and renewals have their own rooms, also in a node's own client for HTTP.
- The TypeScript SDK exempts a worker's commands already. Its pops, and its followers of streams, now have rooms of their own too.
- Within one room, it was first come, first served. Behind 16,384 waits in Go, or about 8,000 in TypeScript, another was not sent for up to 30 s, though its news had come.
  In a node's own client, one namespace's waits over HTTP did that to another's. That client now sets no bound on waits, since the lobby and the leaders do.
  In both SDKs, a long wait for records, changes or a run's end that finds no room asks without waiting after a second, or later if that would make over 4,096 such reads a second for a partition.
  See `TestAWaitIsNotKeptOutByOthersOfItsPurpose` and `waiting-room.test.ts`. The rooms for pops and for a worker's open steps are as they were.

## Review

A second reader ran the case that first showed the bug again, and the Go test under the race detector on crowded cores. Both passed. No other variant was tried.
