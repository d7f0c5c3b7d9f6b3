# Lead 54: `@every 1500ms` was cut to one second

Found by a tester of the clients, by reading.

**How it showed.** By reading, and the test below shows that such a schedule was accepted.

**Cause.** The parser of cron expressions cuts an interval to whole seconds, and raises it to one.

**Fix.** Such an interval is refused as `invalid`. That happens before the log, so what an entry does has not changed.

**Test.** `TestAnIntervalWithAFractionOfASecondIsRefused`.

**Cost.** A schedule that exists goes on as it did, but a program that sets it again gets an error.
