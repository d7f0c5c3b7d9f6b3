# CR4: one slow clock hid an outage

Found by an independent review of the fix of CO7. After a restart with a bare majority, timers were late by the whole outage: the time that the witness had counted was bounded by the slower of two clocks.

**Fix.** The witness is believed unless it claims more than the ceiling allows. Only then does the slower clock count.

**Test.** `TestOneSlowClockOfABareMajorityDoesNotHideAnOutage`.
