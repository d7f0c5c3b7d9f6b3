# A Python program that canceled all its tasks failed the steps in progress

Found by a second reader, by reading, and then on a real node.

**How it showed.** `asyncio.run` cancels every task that is left at its end, and so do many handlers of SIGTERM. An async step in progress was then recorded as a failed attempt. With `max_attempts=1`, a deploy failed the run for good.

**Cause.** Each attempt is a task, and took any cancel that was not the node's for an exception of the step's code.

**Fix.** If the task itself was canceled and the worker is stopping, the attempt says `late`, which costs nothing. The node now accepts that of a commit which has read too: it passes the turn, and hands the run back.

**Test.** `test_a_program_that_cancels_all_its_tasks_costs_no_attempt` fails without the fix, for a call and for a commit.
