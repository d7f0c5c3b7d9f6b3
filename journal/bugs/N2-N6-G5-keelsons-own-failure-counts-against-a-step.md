# What Keelson did was counted as a step's failure (N2, N6, G5)

Found by the review of the whole system at `83aab9c`.

## How it showed

- **N2.** Of 100 bookings on one key, with a time-out of a second and two attempts, about 60 failed for good in a healthy cluster. Both SDKs did this.
- **N6.** A restart of the cluster used up a compensation's only attempt, and the capacity was never given back.
- **G5.** Closing a worker's client sometimes recorded "the client is closed" as a step's outcome.

## Cause

A step's reads, and its wait for a turn, run under the attempt's deadline, and every attempt that timed out was counted. And the Go driver closed its links one by one, so a read could fail on
one link, and the record of that failure go out on another.

## Fix

This is the first fix, whose thresholds [are gone](N2b-N2c-the-clock-stands-still.md).

Each attempt notes the longest that Keelson has kept one of its requests waiting, be it through the `Tx` or through a client, in a commit or in a call. If the attempt times out, and that was a quarter of its
time-out, or the worker's own renewals are unanswered, the step is put off, which counts as no attempt. Code that is too slow by itself still fails.

We did not stop the attempt's clock instead. A context's deadline must not move, and a step that waited out an outage in memory would keep other runs from the worker. The price of the threshold is that
code which needs over three quarters of its time-out can still be tipped over it by a shorter wait.

A closed Go driver now begins no request. That covers a revoked token, and `Consume` no longer releases a job with that error: its lease ends, as after any exit. The TypeScript client already did this.

## Test

`TestTheWaitForATurnUsesUpNoAttempt`, `TestAnOutageUsesUpNoAttemptOfACommit`, `TestAnOutageUsesUpNoAttemptOfACallThatUsesTheClient`, `TestClosingAWorkersClientFailsNoStep`,
`TestCodeThatIsTooSlowByItselfUsesUpItsAttempts`, and `turn-timeout.test.ts`.

## Cost

Each request reads the clock and looks into its context once more, which was not measured. A call that Keelson has held up may run more often than `MaxAttempts`, always under the same key. No format or message has changed.

## Review

A second reader slowed each answer by 150 ms. A step that only read twenty keys then failed for good, since no single read took a quarter of its 2 s. Both SDKs now add up the waits that take a twentieth of
the time-out or more: `TestManySlowRequestsUseUpNoAttempt`, and its twin in `turn-timeout.test.ts`. Quicker ones are left out, or code that polls would never fail: `TestCodeThatPollsUntilItsTimeOutUsesUpItsAttempts`.

Two more cases were reproduced, N2b and N2c. [Their fix](N2b-N2c-the-clock-stands-still.md) has replaced both thresholds.

With their fixes taken out, both tests of an outage failed, and the shortened test of G5 failed six times of six.
