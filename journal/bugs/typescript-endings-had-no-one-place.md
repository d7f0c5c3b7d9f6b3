# TypeScript judged the end of the user's code in seven places

Independent tests of the TypeScript SDK and of the examples gave the leads. All showed.

- A failure's details or a popped job that did not decode failed the run for good, though other code could have read them.
- What one handler entered into an `AsyncLocalStorage`, such as its tenant, was seen by the handlers of later jobs and records.
- A branch or a compensation that was a generator passed for a success, though none of its code had run.

**Cause.** Each kind of code had its own `try`, with its own rules.

**Fix.** `ending.ts` says what every ending means, and gives the code a scope of its own. A commit's code is still called by its
transaction, which then asks there. A value that does not decode between steps blocks the run, unless the code catches that.

**Test.** `sdk/typescript/test/endings.test.ts`.
