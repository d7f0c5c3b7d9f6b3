# CO1: a replaced process answered for its successor

Found by an independent test. Its report of an old disk ended a roll call, and acknowledged writes were lost.

**Fix.** A report of a lost disk or a removed member counts only once the node's address is known to lead to that process. Left: a successor that runs a copy of the folder, and does not answer either.

**Test.** `TestAProcessThatMayHaveBeenReplacedCannotShowThatWritesAreLost`.
