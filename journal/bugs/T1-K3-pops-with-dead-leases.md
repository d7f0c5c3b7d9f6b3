# `popFrom` in TypeScript, and a pop in a transaction, handed out jobs that others held

Found by the review of the whole system at `83aab9c`.

## How it showed

If the answer took longer than the lease, the caller got the job with no error, though another consumer held it or had acknowledged it.

## Cause

Only the plain pops checked the age of their leases. These two passed the stored reply on.

## Fix

`popFrom` takes the path of `pop`, and pops again if a repeated pop was empty. A transaction extends the leases of its pops once half of one has passed, and always under an idempotency key, whose answer may be of any age. A job that is lost, or whose lease cannot be extended, is left out and counted in `PopResult.lost`. Taking it from the `Pending` fails as `lease_lost`, with an unknown outcome, so that nobody takes the committed transaction for not applied.

## Test

`TestAPopInATransactionGivesNoJobWhoseLeaseRanOutOnItsWay`, `TestARepeatedCommitGivesNoJobWhoseLeaseHasEnded` and `late-pop.test.ts`.

## Cost

One more command for a slow transaction with a pop, and for each one over HTTP that has an idempotency key. The protocol has the new field `PopResult.lost`.

## Relatives

- TypeScript's transactions, `Transactions/Commit` and `keelson tx` are fixed in the same way.
- A pop in a step must give the recorded answer. `PopTx` and `popFrom` now say so.
- A TypeScript pop with a lease of 150 ms was once seen to be handed over 190 ms after the next holder had the job. `popFrom` could do that. `pop` checks its clock, from before it sent the request, with no I/O between the check and the hand-over, so there it takes a stall of the process.

## Review

A second reader ran 60 transactions of three pops each, with leases of 1 to 6 ms. None went on extending for as long as a second, and each pop gave a job or `lease_lost`.
A commit that was repeated under its idempotency key while the lease was live gave the same job. The fix held.
