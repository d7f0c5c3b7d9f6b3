# BB4: in TypeScript, an error whose details have no JSON lost its code

Found by a tester of the clients, on real processes.

**How it showed.** A call threw a `PermanentError` with `NaN` in its details. The declined charge was tried again, and the run then failed on the wrong path.

**Cause.** The error's constructor threw a plain `Error` in its place, which counts as an ordinary failure.

**Fix.** The constructor throws the error of any value that cannot be stored. That blocks the run until its code is mended, as in Go.

**Test.** `unstorable-failure.test.ts`.

**Cost.** Outside a workflow the constructor now throws a `KeelsonError` with the code `invalid`, where it threw an `Error` or a `TypeError`.
