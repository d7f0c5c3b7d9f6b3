# OD3: a hung call beside an abandoned one held up a Go or Python run for good

An independent test of format 13's rules for steps raced two calls that hang against a fallback. One had a `Timeout`, and the fallback never ran.

**Cause.** Abandoned code kept its branch's goroutine, so the run had to be replayed. No branch began another step until all had finished theirs,
and a call under the default time-out is waited for without end.

**Fix.** A run stands down only while none of its calls is under way, and until then its branches go on (`standdown.go`). That covers a jammed
Python thread too, and replaces the exception for a race's win. An arm's code runs in a goroutine of its own, so that the arm outlives it (`abandon.go`).
On a thin link the arm moves to a new tag, and the old one stays the attempt's.

**Rejected.** Always going on, as TypeScript does: abandoned code shares the workflow's variables, and in Go a replay is what parts them.
Abandoning the overdue call would undo KN9's fix. To replay only the arm would repeat its writes to its parent's variables.

**Cost.** A goroutine and three channels for each attempt in a parallel step. Beside a call, abandoned code can now run while its branch does.

**Left.** One branch still waits for the call, while the others go on, if it cannot go on under its hold. That is so if Keelson has held up an
attempt that may have checkpointed, if its node has no memory for its arms, and in Python with an SDK or a cluster of format 13.

**Test.** `TestBranchesGoOnBesideAHungCallAfterCodeWasAbandoned`. `TestAHeldUpAttemptThatMayHaveCheckpointedIsRepeatedBesideAHungCall` is expected to fail.
