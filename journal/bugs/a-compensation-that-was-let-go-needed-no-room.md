# A compensation that the barrier let go was made without room

Found by a rule of the run's row, "no call can begin in a run that is held without room", in seed 37 of an early version of the fuzzer's programs.

**What happened.** A parent has lent its room to a child, and is claimed without room to decide a race. The loser's compensation is a call, and is held back until that loser's children have ended.
Then home told the worker to go ahead, while another run still had the only room. So two runs worked under a limit of one.

**Cause.** A step's wait can end in two places. The end of a back-off went through `endBackOff`, which keeps the step waiting while its run stands aside. `letGo` cleared the time by itself.
The barrier also comes before the look at the room, so the step had never been asked whether it needs any.

**Fix.** From format 13 on, `letGo` uses `endBackOff` too. A row of format 12 can still be in that state, so the row's rule excuses such a call, and the fuzzer forbids it in trials of format 13.

**Test.** `TestALosersCompensationThatTheBarrierLetsGoStillWaitsForRoom`.
