# TypeScript's twins of GO9, GO19, LD3, LD10 and CB2

The fixes of the Go SDK were tried in TypeScript. A call that threw another run's refusal matched `keelson.refused`. Commits whose
reads hung filled the worker. A client without the key got a failure as ciphertext. A failure with over 64 codes lost all of them.
A job that `pop` could not open lost an attempt.

**Cause.** Each was as in Go.

**Fix.** Each is as in Go. GO14, GO22 and ST1 have no twins: a decoding error is no `KeelsonError`, errors match by name, and a
thread renews leases.

**Test.** `sdk/typescript/test/meanings.test.ts`.
