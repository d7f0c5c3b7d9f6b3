# SD20: a copy of a TypeScript call's context lost its signal

A test of the SDKs from outside gave a call's context to a counter. The add of a worker that was cut off applied after the compensation.

**Cause.** `signal` was a getter of the prototype. Counters, schedules and users' own `{ ...context }` copy only own properties.

**Fix.** The context's parts are own properties, and are still made only when asked for.

**Test.** "a request obeys the signal of a call's context, and of a copy of that".
