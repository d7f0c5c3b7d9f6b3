# EE3: in TypeScript, a member that had left joined again through the thread

Found by a tester of the fix for YY3, which caused it, on real processes and with no fault.

**How it showed.** A consumer was stopped right after its process's first long turn of the event loop. The next member got nothing for 9 s.

**Cause.** The thread took 0.3 s to start, so the sync that it had been handed came after the member's leave, and joined anew.

**Fix.** A member leaves only once the thread has nothing more to send for it.

**Test.** `TestATypeScriptMemberThatLeavesAfterALongTurnHoldsNoStream`.

**Cost.** Such a leave comes later by the time that the thread needs.
