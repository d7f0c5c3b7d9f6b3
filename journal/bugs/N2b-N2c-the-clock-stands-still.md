# A time-out blamed the wrong side (N2b, N2c)

Found by a second reader who tried to break an earlier fix.

## How it showed

- **N2b.** Code that needed most of its `Timeout` was tipped over it by a short wait for the cluster, and that used up an attempt.
- **N2c.** Code that hung after a wait of a quarter of its `Timeout` never used one up, and its step never failed.
- In Go, a request under `context.Background()` was not seen at all.

## Cause

[The first fix](N2-N6-G5-keelsons-own-failure-counts-against-a-step.md) let waits run down the time-out, and guessed afterward whose fault that was. At the deadline, code that hangs looks the same as code that is about to return.

## Fix

In both SDKs an attempt's clock stands still while the cluster holds up its requests, so a time-out means that the code has had all of its time. The first 10 ms after a request begins still count,
or code that polls would hardly ever fail. If one stall lasts as long as the time-out, and at least 5 s, the attempt ends and its step is put off, so that an outage keeps no run in memory.

In Go, a request under another context is matched with its attempt by its goroutine. Attempts are listed by goroutine only once the process has made such a request. Those that had begun by then share one stopwatch,
which can only give them more time.

## Test

`TestAShortWaitDoesNotTipAStepOverItsTimeOut`, `TestCodeThatHangsAfterASlowRequestUsesUpItsAttempts`, and their twins in `turn-timeout.test.ts`. The first was rewritten, since its wait had grown to over a quarter
of the time-out on a quiet machine. `TestManySlowRequestsUseUpNoAttempt` and its twin used to demand a second attempt as proof that the reads were slow. There is none now, so they look at the time.

## Cost

In Go, `Deadline` of a step's context can give a later time than it did before, which package `context` does not foresee. The context never ends by time before a deadline that it has given.
Code that polls a cluster 50 ms away takes five times its `Timeout` to fail. In a process with a worker, each request outside a step looks at its stack once more, and after the first request
under another context, each attempt asks for its goroutine's id. Neither was timed. No format or message has changed.

## Relatives

- A request that asks to wait, such as a pop, counts as the code's own time, unless the worker's lease is in doubt when the time is up.
- So does one that another goroutine makes under a context that does not come from the step's. Nothing ties it to the step.
