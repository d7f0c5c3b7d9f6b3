# L79: a backup waited for a frozen node

Found by a tester on real processes, as lead 79.

**How it showed.** With a frozen node first in `--addr`, a backup of 0.3 MiB took 100 s.

**Cause.** The command asked that node for the cut, which is allowed 90 s, before it tried the next.

**Fix.** It first puts a short question to each address in turn, and begins with the first that answers within 3 s.

**Test.** `TestABackupDoesNotWaitLongForAFrozenNodeThatIsNamedFirst`. On real processes the backup took 99.8 s before the fix, and 9.4 s with it.

**Cost.** One more round trip. A node that freezes between the question and the cut still costs 90 s.

A node that froze only during the cut still held the backup up (KN55). It is now asked each second meanwhile, and left after two silences: `TestABackupDoesNotWaitLongForANodeThatFreezesInTheCut`.
