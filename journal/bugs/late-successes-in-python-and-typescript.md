# Python and TypeScript dropped a late success once its run had left the worker

A review of [the fix in Go](KN9-a-slow-call-is-made-twice.md) found it for Python, and the new test then showed it in TypeScript. A call
that had succeeded after its time-out was made again.

**Cause.** A Python worker's node kept the result only for that worker's next attempt. TypeScript kept it only for the same activation.

**Fix.** Both send it to the run's home, as Go does. TypeScript also cuts short the next attempt, if it is making that.

**Test.** `TestALateSuccessIsRecordedDuringALongBackOff`.
