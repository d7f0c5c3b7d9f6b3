# NN2: quick terms took the counter past the time, so the next restore gave out lower versions

Found by a tester of the core, on real processes. It came with the fix of [W5b](W5b-no-step-beyond-the-mark.md).

**How it showed.** A restored cluster of one node was killed and restarted nine times in a second. After 20 s its versions were 21 s ahead of the clock.
The backup was restored again, and a put got a version that was 21 million lower than one from before. All clocks were right.

**Cause.** Each term adds at least 250,000 to the counter, which is a quarter of a second's worth. Nothing made a term last that long. A restore relies on the counter not being ahead of the time in microseconds.

**Fix.** The step is as it was, and the time now pays for it. If the step would take the counter beyond its mark, the new leader holds back its first entry until log time has brought the mark that far (`state.Tx.EarliestBegin`).
A counter that a wrong clock has left far ahead waits only for its step and 250 ms more, counted from the last entry. Raft and the meaning of entries are unchanged.

**Why not a smaller step.** A step that is bounded by the time since the last term depends on the entry's own time. A deposed leader whose first entry is stamped later would then meet its successor's numbers (lead 66).

**Test.** `TestQuickTermsTakeNoVersionPastTheTime` fails without this. `TestATermWithRoomBelowTheMarkBeginsAtOnce` and `TestATermDoesNotWaitForTheTimeOfAFastClock` bound the wait.
The tester's script holds too: after 78 restarts in 20 s, the last version was behind the clock.

**Cost.** A partition that has never had a restore, a recovery or a vouch does not wait. In the others, writes wait if terms come faster than four in a second: up to 250 ms after a hand-over or a restart, or 500 ms while a wrong clock has left the counter ahead.
Terms that end without an entry count too. So a lone voter that is restarted nine times in a second makes no entry meanwhile, and afterwards waits about a quarter longer than that loop has lasted. Nothing in its log or status names that wait.
