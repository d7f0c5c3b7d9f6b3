# LL1: a follower said for ever that it had no leader, though it followed one

Found by the check of the promises from outside, once, on real processes.

**How it showed.** After a network fault, one follower applied every entry and still said that it was waiting for an election. `cluster wait` failed until the check gave up.

**Cause.** When the link to its leader breaks, a follower has Raft forget that leader, and notes so itself. If a message of the leader came before Raft was next asked for news, Raft saw no change to report, and the note stayed.
The run's logs do not show that order. The test below gives the same symptom.

**Fix.** A replica that knows of no leader takes Raft's word after each round.

**Test.** `TestAFollowerKnowsALeaderThatItForgotForAMoment`.

**Cost.** None.
