# KN64: about one Go client in sixty left a sound link

A run with 400 workers showed it, with no fault. The client's gateway then sent all its parked calls again.

**Cause.** Trouble on a link ends only with a success, so on a link that then fell quiet it lasted until the link was left. Three things began it wrongly.

- A sweep saw a request waiting, the answer came, and only then did the sweep begin the trouble.
- A renewal that was moved to a new lease link counted as lost on its old one.
- A caller left, and its answer was dropped unseen.

**Fix.** Trouble begins while the request is still known to wait. A move counts for nothing. A leader's answer ends the trouble even if nobody waits for it.
The run with 400 workers was not repeated.

**Test.** `TestAnAnswerThatComesDuringASweepLeavesNoTrouble` and `TestASoundLinkIsNotLeftOverARequestThatEndedWithoutItsAnswer`.
