# The calls that waited for a slot were not charged for their stacks

A Go worker's line counted only inputs and histories against its 128 MiB. Each waiter also has a goroutine of about 16 KiB, so a full line of 32,768
took half a gigabyte more, and more still with a larger `MaxCalls`. A node has such a line for each remote worker. It was found by reading.

Each waiter is now charged 16 KiB beside its history, and the bound is 256 MiB for both. So at most 16,384 wait, and the rest are put off through the log.
The old bound would have left 8,192. `brownout.json` was not run again. `TestWaitersWithNoHistoryAreBoundedByTheirStacks` shows the bound.

TypeScript's waiters have no stacks, and are unchanged. What a workflow's own variables hold is not counted in either.
