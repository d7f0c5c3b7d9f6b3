# KN18: a refused step applied later, once most of its site's disks were old

Known from reading, and shown by an independent test of six nodes. The site's deposed leader woke beside two old disks, and logged
the request that its successor had refused.

**Cause.** Other partitions were asked about a later leader only if the best log had unconfirmed entries.

**Fix.** That of OT4, which asks about every best log.

**The rest.** A leader with nothing uncommitted passed for one at work, and could log the request after its followers had asked. Its
report now counts only once a majority has confirmed it, or it has stepped down. Its log is then final, and an unconfirmed step in it
waits for its home. The cost: a rebooted follower waits for one more round trip, and a leader whose majority has rebooted is elected anew.

**A third cause** made the first case fail in about half of its runs. The leader that woke found its successor's first, empty entry
in a socket. Its log then ended in the later term, and so did not count as overtaken. Such a log now stands for the term before.

**Left.** A former leader of home that wakes can still send the request, if the old disks have gone on unnoticed. They do while home
[does not answer](OT4-old-disks-served-despite-a-later-leader.md), or if the best log has several unconfirmed entries or a committed one
that end in the successor's term.

To count messages of the log's own last term was weighed. A log's counter is that of its applied state, which may be behind after any
power cut. So sound groups would be held for a recovery. A fix needs the log's index in each message, and would not help while home is silent.

**Test.** `TestALogWithOnlyTheEmptyEntryOfATermStandsBeforeIt`, `TestALogThatIsAllConfirmedIsHeldToo` and `TestARequestThatALeaderLogsAfterItWakesIsHeldToo`.

"a refused step does not come back on old disks of the same term" (a test until format 13) shows what is left, and is expected to fail.
