# NN3: followers still fell behind under large puts

Found by a tester of the core, on real processes, who also wrote the fix. It is what [HH1](HH1-followers-need-a-turn-that-the-leader-does-not.md) had left.

**How it showed.** Under puts of 65 kB from 256 callers or more to 48 partitions, the median follower was 287 entries behind after 45 s. Small puts then took 8 to 13 s after a node was killed.

**Cause.** With two such commands an entry needs a turn, and a follower got one entry for each. The small entries behind that one waited too, while leaders went on making small entries without a turn.

**Fix.** A follower's turn lasts for 2 MiB of large entries. In the same run the median follower was not behind at all. Ending the turn once the follower has caught up was tried too, and left it 40 to 80 entries behind.

**Test.** `TestOneTurnLetsAFollowerApplyManyEntriesOfItsBacklog`.

**Cost.** A follower may apply up to 2 MiB while its node has no room. Under such a load leaders committed about half as many entries, since followers now do their share of the flushing.
