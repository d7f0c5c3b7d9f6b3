# Lead 4: a transaction in doubt was run again

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

It was found by reading, and then shown in both SDKs. A commit applies, and its answer is lost. The second copy is refused outside the log, as `invalid`. The transaction runs again, and applies twice.

## Cause

After such a refusal the SDK has the log confirm the reads. The first copy's own write had made them stale, which looked like a conflict.

## Fix

A commit whose outcome is unknown ends the transaction with that error, whatever its code.

## Test

`TestATransactionInDoubtIsNotRunAgain`, in the conformance suite.

## Cost

None.

## Relatives

A step cannot apply twice in this way, since its place is written once.

## Review

A second reader tried the opposite case in both SDKs: a real conflict whose answer is lost, and then the commit's. The transaction ran again, and applied once.
