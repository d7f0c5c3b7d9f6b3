# TS7: a swap of the value that a read had given conflicted for ever

An independent test of the TypeScript SDK found it. A schema had put the fields in its own order.

**Cause.** The condition was the value's new encoding, and bytes were compared.

**Fix.** A Tx compares what the codec reads in both. A plain swap that meets another spelling is repeated as a Tx, or is refused
as invalid if it has an idempotency key. Neither may erase a field that the codec strips.

**Test.** `sdk/typescript/test/spellings.test.ts`.
