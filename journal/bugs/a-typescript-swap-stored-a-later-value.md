# A TypeScript swap stored a change that was made to its value after the call

An independent test of the TypeScript SDK suspected it from reading.

**Cause.** Under a payload codec, or over another spelling, a swap is a transaction, which encoded the value again at each attempt.

**Fix.** It is encoded once.

**Test.** The last case of `sdk/typescript/test/spellings.test.ts`.
