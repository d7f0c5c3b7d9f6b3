# Small requests started work that nothing counted

Found by the review of the whole system at `83aab9c`.

## How it showed

- X2: a watch with a made-up cursor of 16,384 spans took 140 MiB, and kept all waiting reads over HTTP out.
- X3: 40,000 answered pops of different queues over HTTP left 2 GiB of waiting counts behind.
- X4: 17 MiB of consumer groups' syncs took 2.2 GiB, mostly in goroutines that read the ends of streams.
- X9: padded pops that could wait passed the bound of a leader's queue, and stopped all writes.

## Cause

A request was counted by its size on the wire. Its goroutines for each span, partition or position were not counted, some outlived it, and a poll entered the queue without the check that other commands get.

## Fix

- A request over HTTP reserves 8 KiB for each partition that it asks at once (`ReplyRoom.Spread`). That covers lists, watches, polls and pops.
- A cursor with more spans than there are partitions is `invalid`. The driver first asks the partitions, in case it has missed a split.
- A driver keeps at most 64 finders of jobs without callers, and ends the counts of the others. A count waits at its leader only as long as the pop that began it, or 1 s.
- A node runs at most 1,024 goroutines that read the ends of streams, and holds at most 16,384 syncs. A sync that gets no goroutine reads one end after the other, so it never waits for another group.
- A poll that is to be logged needs room in the queue like any command, and is otherwise `overloaded`.

## Test

`TestAWatchWithACursorOfManySpansCostsNoMoreThanAnother`, `TestPrefixWatchesAreCountedByTheirPartitions`, `TestPopsOverHTTPLeaveNothingBehindOnceTheyAreAnswered`, `TestSyncsWhosePositionsAreBeingCheckedKeepToTheClientsBudget` and `TestPopsThatCouldWaitKeepToTheBoundOfTheLeadersQueue`.

## Cost

With 128 partitions a prefix watch over HTTP counts 1 MiB, so a node serves about 150 of them and refuses more. The SDKs' watches are not affected. A client that pops from more than 64 queues in turn counts their jobs anew each time. Speed was not measured.

## Relatives

- Lists that were padded with an unknown field are refused since [H3](H3-H7-lead12-ignored-parts-of-requests.md).
- The Go SDK shares the finders, and so their bound. TypeScript's finders have the same bound.
- Claims take the path of pops, and have the same check.
- The node's own driver no longer bounds waiting requests, since the lobby counts each: see [G2](G2-awaiting-callers-starved-their-worker.md).

## Review

A second reader found that the fix had brought a wrong answer: a pop over HTTP that got no room to ask its partitions said that no job was ready. It now fails: see `TestAPopThatHasNoRoomToLookDoesNotSayThatNoJobIsReady`.
TypeScript's finders got their bound, with a test in `waiting-room.test.ts`.

Then 40,000 requests of each of three kinds left long waits behind at the leaders of two partitions: short polls of different prefixes, and pops of different queues that were canceled, over HTTP and in the Go driver.
The process grew by 34 to 94 MiB, which is within the bounds on waiting reads, and another namespace's reads, waiting reads and writes were answered within 0.6 s.
Three of the tests no longer wait for a fixed time when the fix holds.
