# Lead 11: four wrong answers in the TypeScript SDK

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

All four were found by reading, and then shown by a test.

1. `redrive` or `discard` with `all` said "not applied" when one partition refused while another's command was on its way.
2. A counter of 1152921504606847000 was read as 2^60, without an error.
3. A `Map` within what a `toJSON` returned was stored as `{}`.
4. Half of a surrogate pair in a signal's key was mended, so different keys were one.

## Cause

The first counted only commands that had been answered. The second went by JSON's shortest digits for a number, and not by its exact ones. The search for losses stopped at any `toJSON`. Only names that decide a route were checked for whole characters.

## Fix

A redrive counts the commands that are under way or in doubt, and begins no more once it has failed. A counter is written with its exact digits, and read only if a number can hold it exactly. What a `toJSON` returns is checked like any value.
Signals' names and keys, order keys, fairness keys and idempotency keys are checked too, as are the names in a step's outbox.

## Test

`TestARedriveOfAllIsNotCalledUnappliedWhileAPartOfItIsInDoubt` and `lost-values.test.ts`.

## Cost

Each `toJSON` is called twice for a write.

## Relatives

Go takes a redrive's partitions in turn, and has 64-bit counters. The cluster itself refuses its names if they are not UTF-8.

## Review

A second reader ran its tests on crowded cores, where they passed. A `Set` two `toJSON` calls deep, and a `NaN` that one returned, were refused.
