# The command line read the flag `010` as 8

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

`keelson kv add n 10 --max 010` was refused as out of bounds, while the argument `010` was ten.

## Cause

The library for flags guesses the base from the first digits.

## Fix

Every flag for a whole number is read in base 10.

## Test

`TestFlagsAreReadInBaseTen`.

## Cost

`0x10` and `1_000` are no longer accepted.

## Relatives

Arguments and lists of numbers were read in base 10 already.
