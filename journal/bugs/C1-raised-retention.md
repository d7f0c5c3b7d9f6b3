# C1: a raised retention left out what was already there

Found by the review of the whole system at `83aab9c`.

## How it showed

Both retentions were raised from a day to a week. Two days later an earlier run was gone, a repeated start charged again, and a repeated add applied again.

## Cause

The time of removal was worked out once, when the row was written or the run ended, and the chore never looked at the present setting.

## Fix

Each row notes when its retention began, on the aging clock. Its chore asks `Tx.KeptUntil`, and puts itself off if the present setting says so. The chore of an ordinary run reads the row only if the partition's head says that it may be from before a raise. A retention that is cut holds only for later rows, as before.

## Test

`TestARaisedRetentionHoldsForRunsAndKeysThatAreThere` and `TestARunThatWasKeptForLongerCanBeReplaced`.

## Cost

Format: one more number in an ended run's row, in the partition's head and in an idempotency record. The expiry of an idempotency key now reads its row. Speed was not measured.

## Relatives

- `TransactOnce`, in both SDKs: the partition knows its keys by their prefix, and keeps them by the same rule. Such a key ends when the agenda reaches it, which may be a moment after its TTL.
- Replaced runs, signals that came before their run, and the keys of signals go with a run's row, and are kept with it.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, a raise was followed by restarts, a cut and another raise, with runs that had continued as new, a child, a signal's key and a fork, and by a split with 2,000 runs and keys. All were kept for the new retention, and went after it. With the fix taken out, its test fails.
