# TC6: a context manager that caught an exception through `yield from` blocked a sound Python run

An independent test of the clients found it with random programs.

**Cause.** Only the handlers of the manager's own generator were read.

**Fix.** Those of the whole chain are. An iterator that is no generator counts as catching.

**Left.** A `finally` with a `try` whose `except` returns is still taken to let the exception pass. A rule for that was written and dropped,
since Python itself warns of such a `return` from 3.14 on.

**Test.** `test_code_that_catches_an_exception_may_take_steps_meanwhile`.
