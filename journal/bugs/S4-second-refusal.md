# S4: a second refusal in one entry dropped another item

Found by the review of the whole system at `83aab9c`.

## How it showed

An operator refused a put, and then an earlier step of the same entry. The put applied, and a delayed job was dropped in its place, without `--force`.

## Cause

Items are numbered as they begin. A refused step has no effects to number, so all later items moved up, and the first refusal came to name another.

## Fix

A refusal drops the same entry's refusals of later items. No replica has applied the entry, so that is safe, and an item that still kills is named again.

## Test

`TestASecondRefusalInOneEntryCostsNoOtherItem` and `TestAForcedRefusalNamesTheSilentNodes`.

## Cost

If the later item still kills, the operator refuses it a second time. The API has a new kind of item.

## Relatives

A write from the outbox of a recorded step passed for a step, and so could be refused without `--force`, though it then becomes a dead letter. It is now an item of its own kind, is described as what it is,
and needs `--force`. `TestAWriteFromAnOutboxIsNotTakenForAStep`, `TestAnItemIsRefusedOnlyIfNobodyCanHaveHeardOfIt`.

## Review

A second reader saw `TestASecondRefusalInOneEntryCostsNoOtherItem` fail when later refusals are kept, and tried nothing else against it.
