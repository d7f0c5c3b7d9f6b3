# L33: in Go, a time-out inside a step could be overrun

Found by a tester, by reading.

**How it showed.** Code in a step with a minute left made a context with a time-out of 70 s. The step's deadline then moved by 30 s, and the context ended after 90 s.

**Cause.** `context.WithDeadline` sets no timer if the parent's deadline comes first. Since [N2b](N2b-N2c-the-clock-stands-still.md) a step's deadline can move.

**Fix.** A step's context tells `context.WithDeadline` that it has no deadline, and all other callers the truth. It knows its caller by the stack. The derived context still ends when the step's does. TypeScript's signals have no such shortcut.

**Test.** `TestATimeOutOfTheCodesOwnHoldsThoughTheAttemptsDeadlineMovesPastIt`.

**Cost.** Such a derived context reports its own deadline, though the step may end first. Each call of a step's `Deadline` looks at the stack, which was not timed.
