# TV1: after a short freeze, a failover counted as an unmeasured outage

An independent test of the work on overload found it before a release.

**How it showed.** One node's clock was an hour ahead. All nodes froze for 3 s, and 20 s later the leader was killed. Keys with 29 minutes to live were then refused.

**Cause.** The steady clock had been made to stand during a stall. Followers still expected it to gain real time, so for 40 minutes every entry looked late, and no successor had counted all of the time.

**Fix.** Followers judge lateness by log time, which runs on through a stall, and which is also what keys expire by.
Its price, by reading: log time can jump ahead, and a jump hides as much lateness in the entries that follow it. That needs a jump while the next leader is paused, and the death of the old one in that pause.

**Test.** The story "a freeze, and later a failover" in `TestANewLeaderKnowsWhetherItHasCountedAllOfTheTime`.
