# A dead leader's last word put off the election

`TestFailover` found it, when the messages of [RW1's fix](RW1-a-deposed-leader-accepts-a-left-behind-folder.md) gave its seeds other stories.

**How it showed.** After a kill, a new leader took 0.6 to 0.8 s in place of about 15 ms. That was so in 17 of 400 seeds before that fix, and 14 after it. The test's 20 seeds had missed it.

**Cause.** A message that was under way came just after the news that its sender was unreachable. Raft believed in that leader again, and the followers waited for the time-out.

**Fix.** If a leader is heard only just after that news, and then misses a heartbeat, the news holds again. None of the 400 seeds now takes over 0.3 s.

**Test.** `TestADeadLeadersLastWordDoesNotPutOffTheElection`. `TestFailover` is unchanged.
