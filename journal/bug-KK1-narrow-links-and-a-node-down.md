# KK1: with a node down, a large write on narrow links still deposes leader after leader

Found by a tester of the fix for JJ1, on real processes. This bug is open. It is what that fix leaves of [AA2](bug-AA2-a-large-entry-on-narrow-links.md).

**How it showed.** With 10 Mbit/s between nodes and one of three down, an append of 2 MB failed after 30 s and about ten elections. Half of the small writes beside it timed out. It did so before AA2's fix too.

**Cause.** A follower gives a slow leader time only if another has been slow too. Each of two survivors can follow only the other.

**What was tried.** Followers told slow leaders apart by their terms. The test below then passed, but the real processes failed as before, so that was taken out. By reading, a new leader's first message is the large one, and a follower that has yet to hear of that leader gives it no time.
AA2's first fix had no election here, but caused [JJ1](bug-JJ1-a-leader-with-a-narrow-card-kept-the-lead.md), which needs only one bad card. Left to try: a leader tells its followers that no majority without it answers.

**Test.** `TestALargeEntryOnNarrowLinksCommitsWhileANodeIsDown` is expected to fail. It lets the links recover between its tries, so a fix must be tried on real processes too.
