# L50: in Go, the time-outs of `http.Client` and `net.Dialer` inside a step could be overrun

Found by a tester of the fix for [L33](L33-a-time-out-inside-a-step-is-dropped.md), by reading.

**How it showed.** A step with a minute left made a request with a time-out of 70 s. The step's deadline then moved by 30 s, and the request ended after 90 s.

**Cause.** Both ask the context for its deadline themselves, and set no timer if that comes first.

**Fix.** A step's context tells those two that it has no deadline, as it tells `context.WithDeadline`. It knows them by the names of their functions. The request still ends when the step's context does.

**Test.** `TestTheTimeOutsOfAnHTTPClientAndOfADialerHoldThoughTheAttemptsDeadlineMovesPastThem`. It also fails if a later Go renames those functions.

**Cost.** One more short look at the stack for each call of a step's `Deadline`, which was not timed. A dial ends at the step's deadline as it stood when the dial began, if that is before its own.

**Relatives.** Any other library that compares its time-out with the context's deadline can be overrun by as long as the cluster holds the step up meanwhile. `context.WithTimeout` around such a call holds.
