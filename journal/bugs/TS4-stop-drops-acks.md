# TS4: a stop dropped the acks of handlers that had succeeded

An independent test of the TypeScript SDK found it. Three of four finished jobs became dead letters.

**Cause.** An ack had one second after the stop, which another handler's block used up.

**Fix.** It has all of `stopTimeoutMs`. So a stop can take that long while the cluster is away.

**Test.** `sdk/typescript/test/consumer-stop.test.ts`.
