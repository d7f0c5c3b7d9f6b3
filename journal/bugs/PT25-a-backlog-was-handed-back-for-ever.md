# PT25: a Python worker handed its backlog back for ever

Found by an independent test of the Python SDK. A loop that was only behind was reported as blocked, so the node took its runs away. Their code still ran, and the next claim began the same again.

**Fix.** A loop that gets on reports at most a second. It yields every 20 ms, and does not begin a branch that has been evicted.

**Test.** `test_a_backlog_is_not_taken_for_a_blocked_loop`.
