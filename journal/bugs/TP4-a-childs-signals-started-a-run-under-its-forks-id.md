# TP4: a child's signals started a run under its fork's id

Found by an independent test of the fix of TK6, on real processes. One cart became two live runs.

**Cause.** A stand-in's mailbox had signals for several ids, and went whole to one of them: the fork's if an update or a start waited there.

**Fix.** Each unread signal with a start goes back to the id that it was sent to, with its key. If a signal starts the fork's next run while a step is still out, the others are listed.

**A wrong guess.** A first fix left only the updates behind. The fuzzer then showed a signal for the fork's id that the child's next run listed, while its key stayed a duplicate under the fork's id.

**Tests.** `TestWhatWaitsUnderAStandInsIDTakesNoneOfTheChildsSignals`, `TestAStandInsUnreadSignalsStartRunsUnderTheIDsThatTheyWereSentTo`, and the check "signal astray" of `TestFamilies`.
