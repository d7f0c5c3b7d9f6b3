# QQ1: a slow clock hides an outage while the third node is silent

Found by the check of the promises from outside, on real processes with a rigged clock. The wrong answer is closed, and the delay cannot be.

**How it shows.** One clock of three is an hour slow. A key gets a TTL of 5 s, all machines reboot for 10 s, and the third node is slow to answer. A fresh read still finds the key, in 5 tries of 12.
That breaks D91, and `make verify-clock` can meet it in its row 2j, which has been left as strict as it was.

**Cause.** No monotonic clock has seen the outage, two wall clocks disagree, and log time follows the earlier one until a third answers.

**Why no rule ends it in time.** Take a second story, in which the reboot is quick, the earlier clock is right and the later one fast. The two nodes see the same in both.
A rule that ends the TTL in the first story ends it early in the second, and so deletes a key that was promised.

**The wrong guess.** We first rejected waiting, since keys would be out of reach for as long as a node is down and a clock wrong. That is false.
Log time goes on, so the doubt ends with the key's own TTL at the latest. The proof shows that the TTL cannot be ended in time, and not that the key must be read.

**Fix.** A term that begins while the clocks disagree marks the counter, unless its leader's monotonic clock has counted all of the time since the last term.
The mark goes as soon as the clocks agree. A key whose TTL began before the mark, and has ended by the latest clock only, is refused. While there is a mark, the leader logs four entries
a second, since reads go by the last stamp. An add that keeps an expiry keeps the version at which that began.

| question | options | choice |
|---|---|---|
| The refusal | A code of its own; or `unavailable` with a flag | The flag. The SDKs of format 5 take an unknown code for final, and would fail a step. They try `unavailable` again, and newer ones do not hold it against the link. |
| Who has seen the last entry | A bit in every stamp; or a field in a term's first entries | The field, which leaves the log's header alone. It names a term, since a term whose entries reach no view can hide an outage too. |
| What counts as seen | Any arrival; or a prompt one | A follower that catches up, or was paused, sees an entry long after it was made. So it must come from its own leader, before its commit is known, and no later than earlier stamps lead one to expect. |
| A write from an outbox | A dead letter; a place aside for each key; or holding the channel | The channel. A dead letter gives up a sound write, and a place aside lets later messages overtake it. The cost is that all of that sender's messages to the partition wait. |

A first prototype passed its tests with three faults. Its refusal was stored with the session and the idempotency key, so a retry got it for good. It made dead letters of writes from outboxes. And a claim still brought the key along.

**What is left.** Timers are late until enough clocks answer. A leader that keeps its term through a sleep of its machine looks like one whose clock was set forward, and sets no mark.
A leader whose process has just restarted, or that leads the new half of a split, sets one needlessly if the clocks disagree.

**Tests.** `TestAKeyIsNotGoneByWhileOnlyOneOfTwoClocksShowsItsEnd` replaces the open test, which would panic at a refusal, and began no term for its reboot. It also demands that the key is still there if the later clock proves wrong.
`TestAKeyIsNotReadAfterAnOutageThatASlowClockHides` has whole nodes, and `TestAFailoverBesideAFastClockHoldsUpNoKey` guards the other side.
