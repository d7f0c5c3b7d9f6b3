# A Python worker without a thread to spare failed its steps, and one whose loop was taken hung for good

An independent test of the Python SDK gave both leads, and both showed.

**No thread.** The pool's error counted as the code's failure, so a call failed and a job became a dead letter, though neither had begun.
The work also stayed in the pool's line, and could run later. Now it waits there briefly, and is then withdrawn without costing an attempt.

**No loop.** Code that never gave the event loop back left a worker that still pinged. Its run went on to stop the next worker. Now the
thread of the pings raises `CancelledError` in such code, some time after the node has given it up. To count the worker as dead would have
been simpler, but nobody would restart it. Code that hangs within one call into C is still not reached.

**Test.** `test_a_call_that_finds_no_thread_loses_no_attempt`, `test_a_job_that_finds_no_thread_loses_no_attempt` and
`test_code_that_never_gives_the_loop_back_is_interrupted`.
