# BB5: a time-out of `Forever`, and a far time, overflowed

Found by a tester of the clients, on real processes.

**How it showed.** A Go step with `Timeout: keelson.Forever` was abandoned within a second. With `MaxAttempts: 1` the run failed while its call went on. `WaitUntil(time.Unix(1<<62, 0))` timed out at once.

**Cause.** The watcher of a step's code adds a grace to the time that is left, and that overflowed. `Time.UnixMilli` overflows for a far time.

**Fix.** A step's time-out is cut to 100 years where its policy is made, as a sleep is. Go turns each time that a caller gives into milliseconds through `api.TimeMillis`, which cuts it to the years 1970 to 9999. That covers deadlines, a read's `Since`, and the bounds of a list of runs. TypeScript cuts a wait's deadline likewise, where the wait used to fail as `invalid`.

**Test.** `TestAStepWithATimeoutOfForeverIsNotAbandoned`, `TestFarTimesDoNotOverflow`, and `far-time.test.ts`.

**Cost.** None.

**Relatives.** The other durations of both SDKs were read. Timers and retry delays are cut, and a TTL, delay, lease or retention that is too long is refused. A `CreatedBefore` from before 1970 meant no bound, and now matches nothing. The clock of `keelsontest` holds 292 years, and by reading it tried without end to skip further. It now takes a timer that is over 290 years away for none, and refuses to sleep so far. That has no test.
