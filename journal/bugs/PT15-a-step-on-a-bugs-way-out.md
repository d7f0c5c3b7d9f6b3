# PT15: a `finally` recorded its step while a typo was on its way out

Found by an independent test of the Python SDK. Mended code could then never match the history.

**Fix.** A new step blocks the run if a bug is in flight that nothing ahead can catch. `sys.exception()` alone would also block sound code in an `except`, so `_unwinding.py` reads the handlers' bytecode. It finds the exits of `with` blocks on the stacks of the suspended coroutines, and reads those too. In doubt the step is taken as before: that is where an exit can return a true value, or hands the exception to other code.

**Left.** No rule can close that doubt. In `except Exception: if await step: return; raise`, whether the bug escapes depends on the
outcome of the very step that is to be judged. `test_no_step_is_taken_by_an_exit_that_only_might_end_a_bug` is expected to fail.

**Test.** `test_a_bug_leaves_nothing_in_the_history`, `test_code_that_catches_an_exception_may_take_steps_meanwhile`.
