# G3: a call's empty result differed at a replay

Found by the review of the whole system at `83aab9c`.

## How it showed

A `Call` that returned nil bytes gave an empty slice the first time, and nil at a replay. Code that compared it with nil took another path, and was blocked.

## Cause

A call's result is handed to the code ahead of its record, and so has not been on the wire, which makes no bytes nil.

## Fix

An empty result is made nil before it is decoded.

## Test

`TestACallWithoutBytesLooksTheSameAtAReplay`.

## Cost

None.

## Relatives

`DecodeKeelson` gets the same form from the same place. The only other thing that is handed over early is a failure, whose details are JSON and so never empty. TypeScript has one form of no bytes.

## Review

A second reader replayed nil and empty bytes as the results of calls and commits, and an empty input, with and without a payload codec. Each replay took the same path.
