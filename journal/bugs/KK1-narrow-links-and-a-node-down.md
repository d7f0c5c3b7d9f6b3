# KK1: with a node down, a large write on narrow links still deposed leader after leader

Found by a tester of the fix for JJ1, on real processes. It is what that fix left of [AA2](AA2-a-large-entry-on-narrow-links.md).

**How it showed.** With 10 Mbit/s between nodes and one of three down, an append of 2 MB failed after 30 s and about ten elections. Half of the small writes beside it timed out. It did so before AA2's fix too.

**Causes.** There were two.

1. A follower gave a slow leader time only if another had been slow too, and each of two survivors can follow only the other. The leader heard from nobody, and stepped down.
2. While Raft probes a follower, as after an election or a broken connection, it repeats its append for each heartbeat that is answered. Dozens of heartbeats wait behind a large append, and are answered before it is synced.
   Their copies then filled the link, and nothing committed. This showed once the first cause was gone.

**Fix.**

1. A replica now always tells the sender of a slow message that it lives, also if it has given up on that leader or has yet to hear of it. Unless another leader has been slow too, it marks that sign as impatient, and its clock runs on.
   The leader heeds such a sign only if those that answer are no majority without it. So a leader that could be replaced is deposed as before. One that could not be stays, since no pre-vote passes.
2. A leader drops the repeats of an append of over 256 KiB, until the follower has answered heartbeats in five of their intervals, has answered any append, or has lost its connection.

No answer can be wrong for either. The first acknowledges nothing and confirms no read, and a replica in doubt stays silent. The second only loses messages, which Raft allows.

**What was tried before.** Followers told slow leaders apart by their terms. That passed a test whose links recovered between its tries, and failed on real processes.
Then the leader heeded every sign, and left it to the pre-vote. That brought JJ1 back in one run of five: with messages of under a second, both followers' random time-outs can be longer than any of them.

**Tests.** `TestALargeEntryOnNarrowLinksCommitsWhileANodeIsDown` now keeps its links narrow, and allows no election. `TestALargeAppendIsRepeatedOnlyIfItIsLost` has the second cause.
`TestALeaderWhoseOwnLinksAreNarrowStepsDownThoughNoFollowerTimesOut` fails if the leader heeds every sign.

Three real processes were also run in network namespaces, with `tc` at 10 Mbit/s between them, ten small writes a second, and 30 s for each append:

| case | before | after |
|---|---|---|
| one node down, two appends of 2 MB | both failed, with 19 elections | 2 s and 3.5 s with no election, in 4 runs of 4 |
| the same, and the follower restarts during one append | failed in 3 runs of 3 | 3 s and no election, in 3 of 3. With only the first fix, small writes stopped in all 3. |
| all up, 4 MB | 6 to 21 s, in 7 appends | 6 to 27 s, in 8 appends |
| only the leader's links narrow, under 4 MB a second (JJ1) | deposed in 8 runs of 8 | the same |

**Cost.** The sign of life has a new mark, which older builds ignore. A large append that is lost on a connection that stays is repeated after 0.5 s, and not 0.1 s.
A write that takes longer than its client's patience of 2.5 s is still sent again, and a copy that comes after the first has committed is logged too. So 4 MB, which need 3.4 s on such a link, took 15 s with a node down.
Where all links are narrow and all nodes are up, the first slow leader is still deposed, as JJ1 says. Small writes wait behind the large ones, and in 2 of 8 such runs of an earlier build of this fix some took over 10 s.
