# A promise that never settled kept a TypeScript process alive, and its step's name put off

An independent test of the TypeScript SDK gave both leads, and both showed.

**Cause.** The timers of a call kept the process for five minutes after `close`. And a worker counted an abandoned promise until it
settled, so after 256 that never would, it put off every step of that name for good.

**Fix.** Those timers no longer keep the process. A promise stops counting when it is collected.

**Test.** `sdk/typescript/test/left-running.test.ts`.
