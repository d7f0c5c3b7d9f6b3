# PT1: a lambda's coroutine began without a lease

Found by an independent test of the Python SDK. The lease was checked on the thread that only made the coroutine.

**Fix.** Steps and handlers check again on the loop. A function that has itself outlasted its clearance is under way, and is stopped only by an abort, or it would be repeated for ever.

**Test.** `test_the_coroutine_of_a_lambda_does_not_begin_after_its_clearance`.
