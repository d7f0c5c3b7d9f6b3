# PT18, RC5: Python dated a new write by an old frame

Found by two independent tests. After ten minutes in which the loop stood still, a write went to a dead link with that old time, and then failed as `too_old` with an unknown outcome.

**Fix.** Unless a request of the last 30 s has been answered, a write first costs one round trip that gets the time. A local clock could have dated it in the future.

**Test.** `test_a_write_after_a_long_standstill_is_not_dated_by_an_old_frame`.
