# RD2: a call that had waited for room was made for a job that another consumer had acked

Found by reading how limits lend room, and shown by a test from outside.

**Cause.** Home put a call's opening off for lack of room, and left the step open. The next holder takes an open call for begun, and so
makes it again whatever has become of its job. Only a worker's own postponement said `not_begun`.

**Fix.** The opening says `not_begun` too, and from format 13 on home keeps that if it puts the call off. The worker then opens the call again before
its code starts, which clears the flag. A description says what such a step waits for, and no longer that it "can go on".

**Rejected.** Home could set the flag by itself, in one line. But a released worker that still holds the run begins the call as soon as there is room, without a second opening.
If it then died, the next would say of a call that had been made that it "was not made". So the workers of `c0b31c01` keep this bug.

**A relative.** A worker said `not_begun` only while it had a live job. With only a lost one, a call that was put off counted as begun. Lost jobs now stay in the list.

**Left.** A call still counts as begun if its worker dies, or its run is paused or blocked, between the opening and the code. Home cannot
tell that from a call that has started. The gap is one round trip, and in TypeScript also the wait for a slot.

**Tests.** `TestACallThatHasWaitedForRoomIsNotMadeForALostJob`, `TestACallThatWaitsForRoomHasNotBegunIfItsWorkerSaysSo`.
