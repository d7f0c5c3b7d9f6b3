# A transaction with one effect saw only the first partition

Found by the review of the whole system at `83aab9c`.

## How it showed

With four partitions, `Transactions/Commit` or `keelson tx` with one pop said that a full queue was empty. A lone redrive missed most dead letters, and a discard with an empty id deleted those of the first partition.

## Cause

A command with one effect and no condition may be for a whole partition, and keeps its slot. Transactions were sent as such commands, with slot 0.

## Fix

All transactions go through `Driver.Transact`, which checks a lone effect by the rules for a part of a transaction (`Command.CheckTransaction`). TypeScript refuses the same.

## Test

`TestATransactionWithOneEffectMeansTheSameWhateverTheLayout`, `TestAPopThatIsAloneInATransactionNeedsARouteUnlessItsNamespaceHasOne`, `late-pop.test.ts` and `queue.txtar`.

## Cost

`Commit` and `keelson tx` no longer take a lone retain, sync, redrive, control, fork, schedule or limit. Each has a method of its own. Speed was not measured.

## Relatives

- A lone `setLimit`, which answered before the limit was in force, is refused too.
- Both SDKs had the same bug for a transaction that is only a pop without a route. It is refused.
- In a namespace with a single route, a transaction of pops without a route went to slot 0. It now goes to the namespace's slot.

## Review

A second reader read the rules for every kind of effect, and ran a lone pop through `keelson tx` without a route and over HTTP with one. The fix held.
