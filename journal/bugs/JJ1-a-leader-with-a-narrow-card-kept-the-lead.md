# JJ1: a leader whose own links were narrow kept the lead

Found by a tester of the fix for AA2, which caused it, on real processes.

**How it showed.** The leader's network card alone fell to between 5 and 25 Mbit/s under steady writes. Nearly every write timed out for as long as that lasted, though the other two nodes were fast.

**Cause.** A slow message stood in for the heartbeats behind it, for up to 10 s. A backlog is an endless row of such messages.

**Fix.** A follower lets a message stand in only if another leader's message was slow too, within the last 30 s. So the first slow leader is deposed at once, as before AA2. If the next does no better, it gets the time that it needs.

**Test.** `TestALeaderWhoseOwnLinksAreNarrowIsDeposedAtOnce`. AA2's test demanded that the first leader stays, which is this bug. It now demands the same of the second, with the same limits.

**Cost.** Where all links are narrow, large entries cost an election every 30 s. With 25 Mbit/s, each append of 4 MB still succeeded. With 10 Mbit/s, the one that met the first election was not answered within 30 s, in five runs of five.
Its entry committed, but the client had by then sent a copy, and heeds only the answer to its last. By reading, that ends once its patience, which doubles up to 20 s, outlasts the copies ahead of it. [KK1](KK1-narrow-links-and-a-node-down.md) has a second cause, and later numbers.
