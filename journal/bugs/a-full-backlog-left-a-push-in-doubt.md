# A full backlog left a push in doubt

Found by the check from outside, in row 18a with the seeds 152005 and 152006, before any release had bounded backlogs.

## How it showed

Five pushes failed with `ErrBacklogFull` and *outcome unknown*, before their deadlines. That breaks D4 and D166. The manual tells a
program to turn its own caller away at that error, though here the job could still have been pushed.

## Cause

An attempt had gone unanswered, and the retry met a full backlog. That refusal is not stored, so it cannot stop the earlier copy.
The drivers knew this, and reported the outcome truly. But they gave up at once, as they do for a request that is not in doubt.

## Fix

For a request in doubt, Go's and TypeScript's drivers take the refusal as a plain overload, and retry until there is room or the deadline passes.
Python, HTTP and gRPC go through Go's driver in the node. So `ErrBacklogFull` always means *not applied*.

Storing the refusal would settle the request at once. But an SDK of format 5 retries under the same id, and would get that refusal for ever.

A test of the Go driver fails without the fix.

The feature was later [withdrawn](../design/bounded-backlogs-withdrawn.md), and its patch has this fix.
