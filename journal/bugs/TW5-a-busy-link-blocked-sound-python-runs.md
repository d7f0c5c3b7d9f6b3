# TW5: a backlog on a thin link blocked sound Python runs

An independent test of the clients gave a Python worker 50 runs of 400 kB over 2 Mbit/s. About 30 were blocked as if their code hung, and their retries kept the link full, so none had completed after 340 s.

**Cause.** The node claimed whatever waited for the socket, and timed a branch's code from the moment at which its first frame was queued.

**Fix.** Each ping gives back the last [echo](TW1-a-python-call-outlived-its-hold.md) that the worker has read. While that is 3 s old, the node claims nothing and times no code between steps.
The first echo goes ahead of the first claim. A ping's `blocked_ms` could not say this, since it hands runs back after 5 s, which queues their inputs again.

**Result.** All 50 completed within 97 s, of which the link needs 85, and none was blocked. They complete together at the end, since their attempts wait behind the other inputs. The SDK of format 13 gives no echo back, and keeps the bug.

**Tests.** `TestAProcessBehindABacklogGetsNoRunAndIsNotTimed` and `test_a_ping_gives_back_the_last_echo`.
