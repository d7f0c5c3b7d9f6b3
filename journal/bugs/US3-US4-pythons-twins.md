# US3, US4: Python acked jobs that had not run, and ignored an empty condition

Found by an independent test of plain use, as relatives of TypeScript's faults. An async wrapper that returned a coroutine counted as done, and a bulk action dropped `tags={}`.

**Fix.** Such a coroutine is awaited, and an empty condition is refused.

**Test.** `test_a_job_is_not_acked_before_the_coroutine_that_its_handler_returns_has_run`, `test_a_bulk_action_does_not_ignore_an_empty_condition`.
