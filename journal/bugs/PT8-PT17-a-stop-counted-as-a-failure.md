# PT8, PT17: a Python program's stop failed its steps and jobs

Found by an independent test of the Python SDK. A cancel during `from_thread` arrived as an ordinary exception, and so did an exit from a signal's handler. A second `close` shut the connection under handlers that were still finishing.

**Fix.** `Attempt._outcome` judges every ending, and an error after a cancel of a stopping program is an interruption. Every `close` waits for the handlers.

**Test.** `test_canceling_all_tasks_during_from_thread_costs_no_attempt`, `test_a_second_close_waits_for_the_steps_that_are_finishing`.
