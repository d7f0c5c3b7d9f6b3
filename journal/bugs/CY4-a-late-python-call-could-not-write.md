# CY4: a Python call on a thread that was a little late could no longer write

An independent test of older programs found it. The call had its outside effect, was canceled in `from_thread`, and failed its run.

**Cause.** Since the fix of PT14, `from_thread` raised any cancel at once, also that of a time-out, after which a success still counts.

**Fix.** After a time-out, requests go on for three seconds from when the first meets it. So a call still cannot hang there.

**Test.** `test_a_late_call_on_a_thread_may_still_write_but_not_hang`.
