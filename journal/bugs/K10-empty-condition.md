# A condition that named only a key always held

Found by the review of the whole system at `83aab9c`.

## How it showed

Two callers over HTTP both won a seat with `{"key": {"key": "seat"}}`, which is what `JSON.stringify` makes of a version that is `undefined`.

## Cause

`Command.Check` asked only for the key's name, and the view had nothing to compare.

## Fix

Such a condition is `invalid`.

## Test

`TestAConditionWithoutAValueIsNotIgnored`. Three tests of budgets used such a condition as a plain read. They now read a number of the same size with a bound. The model test gives such a condition the key's version.

## Cost

A request that was accepted is now refused.

## Relatives

The check is the one that the SDKs' protocol, gRPC and `keelson tx` pass too. A stream's condition without an end means offset 0, and a lease's without a lease was refused already.

## Review

A second reader sent the condition through `keelson tx`, which refused it, and conditions on an empty value and on version 0 over HTTP, which still hold.
`TestCheckCommand` had such a condition among its valid commands, and failed. It now has a version there, and the bare one among the invalid. The changed tests of budgets read as many bytes as before.
