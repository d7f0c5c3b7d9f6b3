# A step that failed during a visit went round for ever (P3, N1)

Found by the review of the whole system at `83aab9c`.

## How it showed

A step had its data in another partition than its run. If it was over a limit (P3, in Go), or read a busy key and returned an error (N1, in both SDKs), its code ran again every 1.5 s.
No attempt was counted, and the run showed no error.

## Cause

Such a step is open at its site, as a visit. A command that does not belong there is held back until the visit has closed, which takes 1.5 s. The worker waited for 1 s, and then let go of the run, and of the command with it.

## Fix

The worker closes its own visit, with `Step.close_at`, and keeps the run for up to 10 s until home has heard of that. That also covers the commands that put a step off or record a cancel. A refusal from before the site's log is the attempt's outcome at once, so that its reads are confirmed while they are fresh.

A site's final refusal, such as a counter's bound, was lost in the same way if the relay took longer than the worker's patience. Home now keeps it for the next holder, whose activation shows the step as still out.

One more relative was mended in the review: in Go, code that panicked after it had read a busy key of another partition got no turn, so the panic counted as a conflict for as long as the key was busy.

## Test

`TestAStepOverALimitFailsThoughItsDataIsInAnotherPartition`, `TestAWorkerClosesItsOwnVisit`, `TestTheNextHolderHearsOfAFinalRefusal`, `TestAFailedAttemptOnABusyKeyCountsWhicheverPartitionHasTheKey` and `busy-elsewhere.test.ts`.

`TestAStepEndsTheSameWayWhereverItsDataIs` plays every conformance story that has a commit, in both SDKs, with its data in other partitions than its runs, with a busy key that each commit reads, and with both.
One story has each way in which a commit can end. At `83aab9c` seven of those plays hang. With the fixes they found nothing new.

## Cost

Each such failure costs one more command at the site, and keeps its run in memory for up to 10 s if the site is down. `Step` has one more field.

## Review

A second reader let steps fail in six ways on a key that stayed busy, at home and in another partition. The panic in another partition ran 100 times in 15 s and was never reported. Such an attempt now keeps its turn
for the check of its reads, or asks for a visit, as a failed one does: `TestAMistakeAfterTheReadOfABusyKeyIsReported`. A step over a limit went round too, which was due to [the fix of Q3](Q3-a-busy-key-makes-a-transaction-too-large.md).

A commit that hung until its time-out of 500 ms was not counted in 15 s either, in whichever partition. That is longer than a turn, so its reads are stale by then, and by the rule for stale reads that is a conflict.
