# QQ1: a slow clock hides an outage while the third node is silent

Found by the check of the promises from outside, on real processes with a rigged clock. **It is open.**

**How it shows.** One clock of three is an hour slow. A key gets a TTL of 5 s, all machines reboot for 10 s, and the third node is slow to answer. A fresh read still finds the key, in 5 tries of 12.
That breaks D91, and `make verify-clock` can meet it in its row 2j, which has been left as strict as it was.

**Cause.** No monotonic clock has seen the outage, two wall clocks disagree, and log time follows the earlier one until a third answers.

**Why no rule ends it in time.** Take a second story, in which the reboot is quick, the earlier clock is right and the later one fast. The two nodes see the same in both.
A rule that ends the TTL in the first story ends it early in the second, and so deletes a key that was promised.

**What was not built.** Reads and conditions on such a key could wait until the clocks agree, as `Run.Now` does. That would give no late answer, but would hold the key up all the same, which D91 also forbids.
With one node down and one wrong clock, keys with a TTL would then be out of reach for as long as both last. No code was tried.

**Test.** `TestATTLEndsInAnOutageThatOnlyOneOfTwoClocksShows` is expected to fail.
