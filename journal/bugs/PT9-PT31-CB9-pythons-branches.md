# PT9, PT31, CB9: a Python worker spun, blocked a canceled run, or kept its tasks

Found by independent tests. A step of an evicted run raised without suspending, so a loop with a bare `except` never gave the thread back. Steps that a failure had cut off counted as forgotten. An eager task ended before it was listed, and then stayed in the list.

**Fix.** Such a step suspends. A step's failure excuses those made before it. A task leaves the list by its own callback.

**Test.** `test_a_loop_that_catches_everything_gives_the_thread_back`, `test_a_failure_excuses_the_steps_that_were_to_be_awaited_next`, and from Python 3.12 `test_an_eager_task_is_not_kept`.
