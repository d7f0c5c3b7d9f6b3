# CX4, CX5: Python blocked a cleanup that fails through a helper, and 3.14 took any step at an exit

An independent test of the SDKs found both. They are what [the fix of PT15](PT15-a-step-on-a-bugs-way-out.md) broke or left out.

**Cause.** A `finally`, or an exit that ignored its arguments, was taken only to clean up, whatever it called. And Python 3.14 keeps
an exit on the stack as a function and its object, where only bound methods were looked for.

**Fix.** `_helpers.py` follows the names in the cleanup. The step is taken if they lead to a failure, or to a `raise` in the same package.
To count every call as a doubt would have undone PT15's fix for any cleanup with two steps or a line of logging. Both forms of an exit are found.

**Left.** A sound cleanup is still blocked if only running a helper would show what that calls, as when it looks a function up in a dict.
`test_a_cleanup_may_fail_the_run_through_a_function_that_a_helper_looks_up` is expected to fail.

**Test.** `test_a_cleanup_may_take_a_step_and_then_fail_the_run_through_a_helper`, and `test_a_bug_leaves_nothing_in_the_history` on Python 3.14.

**Later.** `_helpers.py` is deleted, since it guessed at what code would call. As in Go, a cleanup takes no step during a bug, whatever follows it,
and a run is failed from an `except`. `test_a_cleanup_takes_no_step_during_a_bug_whatever_it_calls_later` has that.

Python 3.15 broke the reading of exits again: it loads `None` with `LOAD_COMMON_CONSTANT`, so every exit seemed able to end the exception, and 3 of the 11
cases of `test_a_bug_leaves_nothing_in_the_history` failed. `TestTheNewestPythonUnwindsAlike` runs those tests on 3.15.
