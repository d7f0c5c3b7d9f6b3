# A watch's cursor depended on the runtime's Unicode tables

Found by a tester of the clients, on real processes and with no fault.

## How it showed

TypeScript refused a cursor from Go for a key with a recent character, such as U+1FAE9.

## Cause

The checksum covered the key as Go's `%q` writes it, which escapes what Go's tables do not know to be printable. Node's tables are newer.

## Fix

Both SDKs escape only the quote and the backslash.

## Test

`TestVectorsOfCursors`, and `cursors` in `sdk/typescript/test/vectors.test.ts`, with the same vectors.

## Cost

Protocol: a cursor from before the change is refused as invalid if its key or namespace has a character that `%q` escaped, such as a no-break space. All others are the same as before.

## Relatives

HTTP and the command line use Go's code.
