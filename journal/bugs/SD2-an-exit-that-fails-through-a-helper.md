# SD2: Python blocked an exit that fails through a helper

An independent test of PT15's fix found it. An `__aexit__` that took a step and then called a helper, which raised a failure, blocked its run.

**Cause.** An exit counted as a plain `finally` unless it handed the exception on.

**Fix.** One that tests for the exception and calls anything counts as an `except`. So its steps are taken during a bug too, which is a part of what is left of PT15. The case of such an exit in `test_a_bug_leaves_nothing_in_the_history` now has no such test.

**Test.** `test_an_exit_may_take_a_step_and_then_fail_the_run_through_a_helper`.
