# KO12: a schedule kept its zone's old law on upgraded nodes

Found by reading.

**Cause.** A schedule's row has its offsets, and only setting it again replaced those.

**Fix.** The offsets name their edition. Each leader goes through the schedules once in its term, and logs its own offsets for those of an earlier one. A sweep on an agenda was rejected, since the log would have had to carry all 600 zones.

**Test.** `TestSchedulesGetTheLawsOfALaterBuild`.

**Left.** By an independent reading, a schedule that runs hourly on one weekday keeps the next time that it had, and follows the new law after that.
