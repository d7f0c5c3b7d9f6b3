# A step that failed during a visit went round for ever (P3, N1)

## How it showed

A step had its data in another partition than its run. If it was over a limit (P3, in Go), or read a busy key and returned an error (N1, in both SDKs), its code ran again every 1.5 s.
No attempt was counted, and the run showed no error.

## Cause

Such a step is open at its site, as a visit. A command that does not belong there is held back until the visit has closed, which takes 1.5 s. The worker waited for 1 s, and then let go of the run, and of the command with it.

## Fix

The worker waits for up to 10 s. That also covers the commands that put a step off or record a cancel. A refusal from before the site's log is the attempt's outcome at once, so that its reads are confirmed while they are fresh.

One relative is left: in Go, code that panics after it has read a busy key of another partition gets no turn, so the panic counts as a conflict for as long as the key is busy.

## Test

`TestAStepOverALimitFailsThoughItsDataIsInAnotherPartition`, `TestAFailedAttemptOnABusyKeyCountsWhicheverPartitionHasTheKey` and `busy-elsewhere.test.ts`.

## Cost

Each such failure keeps its run in memory until the visit has closed, or for 10 s if the site is down. No format or message has changed.
