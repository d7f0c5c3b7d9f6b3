# TA1: an archive's instant lacked writes from before its time

Found by an independent record of restores. With one node 70 ms away, 28 writes were missing.

**Cause.** A mark had the median time of the second round, by when near leaders had ended their pause.

**Fix.** Marks and backups have the time of the end of the first round, when all leaders are paused. Each leader's time is moved on by how long its answer has waited for the last.

**Test.** `TestACutsTimeIsOneAtWhichAllLeadersWerePaused`.
