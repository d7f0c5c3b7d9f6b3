# On a narrow link, a large answer never arrived, or cost a worker its lease

Found by a tester of the clients, on real processes, and F7 also by a second tester, as Y2. It is the other direction of [P4](P4-renewals-behind-a-large-step.md).

## How it showed

- F7: a worker received at 6 Mbit/s, and a run woke with a history of 7.5 MB. The worker lost its lease a dozen times in two minutes, and the run never went on.
- F8: at 200 KB a second, a reader that was a page behind never got a record.

Both SDKs did this.

## Cause

A worker lets its lease doze while it knows of no run. A claim that takes one ends the doze in the partition, and leaves a second or three for a renewal, but the worker heard of that only when the whole answer had come.
Also, only a large request excused a link. Behind a large answer attempts timed out and the link was left, after ten seconds at most, and the next link began the answer anew.

## Fix

An answer that has been arriving for 100 ms is slow. While more of it keeps coming, no lease of the client dozes, the attempts on its link do not age, and that link is not left for its silence. Renewals then take the lease link, as usual.

## Test

`TestAWorkerDoesNotLoseItsLeaseToALargeClaimOnANarrowLink` and `TestALargePageArrivesOverANarrowLink`, for both SDKs. Without the fix they do not end.

## Cost

Any slow answer wakes all of a client's dozing leases for five renewals. A call that a node has dropped is retried later if its link is busy with slow answers. No format or message has changed, and speed was not measured.

## Relatives

- Pops, reads and histories get the same patience for their answers.
- A lease can still be lost once, if a renewal that asks for a doze is itself stuck behind the answer, or if the claim waits behind many answers of which none is slow.
