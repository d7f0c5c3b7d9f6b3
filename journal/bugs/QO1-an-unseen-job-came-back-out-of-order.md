# QO1: an unseen job came back behind later jobs of its order key

`TestAnUpgradeGoesOnAfterAPowerCutAndAVouchHalfway` failed once in CI, whose log had lost the reason. On crowded cores it failed 3 times in about 70, each time with "a job overtook an earlier one with its order key". That this was also the failure in CI is inferred: it is the only one seen that takes under 90 s.

**Cause.** A pop's answer reached nobody, its lease was the job's last and ran out, and the next job went ahead. When the pop was then abandoned, format 10 revived the dead letter at the back of its order key. All three cases came within 3 s of the raise, so the first guess was a fault in reading format 5's rows. But the trial spends only those seconds in format 10.

**Fix.** A dead letter with an order key stays dead until it is redriven. It may so have lost its last attempt unseen, which is what is left of KN7.

**Test.** `TestAnUnseenJobThatHasDiedComesBackUnlessItWouldBreakItsOrder`.

On idle cores the same trial failed 6 times of 6, for another reason. There the raise came before the runs had gone on from the vouch, and a run of format 5 that then starts a child is rightly paused over keys that may be new. The trial's operator only released runs, which does not end that pause. It now resumes those runs too, and no others.
