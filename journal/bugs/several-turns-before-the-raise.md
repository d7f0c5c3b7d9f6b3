# Turns on several keys failed transactions before the raise

A function that had lost on two busy keys asked for a turn on each, with `TURN_FIRST_OF_SEVERAL`. Nodes of format 5 do not know that value,
and refused the read as `invalid`. So with a new Go or TypeScript SDK, such a transaction failed until its nodes were upgraded, which
broke D144. The error said "not applied", and that was true. It was never released.

The second recorder found it, as one error beside 159,174 successful requests in an upgrade under faults. The upgrades of the last
check had missed it. I first blamed `TURN_ONLY_LOOK`, which is the newest value, but that one was gated. `format.Since` could not have helped,
since it is about what new nodes accept, and the refusal came from an old one.

## Fix

Both SDKs ask for several turns only once the cluster has format 7. Until then they take one, on the key of the last conflict, as the last release does.
`TestTransactionsOnSeveralBusyKeysWorkWithNodesOfFormat5` failed before, in both SDKs. To try, and fall back after a refusal, would give
several turns a little sooner, but would need a second path that only an upgrade ever takes.
