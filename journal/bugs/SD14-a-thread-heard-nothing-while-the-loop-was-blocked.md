# SD14: a Python call on a thread was not told to stop while the event loop was blocked

A test of the SDKs from outside blocked the loop for 36 s, and killed the worker's node. A call that heeded `check_canceled` charged after its refund.

**Cause.** The link's thread only posted the news to the loop. So it was for a cancel, a pause, a terminate, a time-out, and a handler's lost lease.
A request that `from_thread` had given up was also still sent once the loop was free.

**Fix.** The link's thread fires the code's cancel itself. A request that was given up is not begun.

**Tests.** `tests/test_blocked_loop.py`.
