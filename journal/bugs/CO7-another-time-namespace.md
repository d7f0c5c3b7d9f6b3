# CO7: a restart in another time namespace put log time ahead

Found by an independent test. The witness's monotonic time was trusted across processes.

**Fix.** It counts only as far as a majority's clocks have come.

**Test.** `TestARestartWithALaterMonotonicClockDoesNotMoveLogTime`.
