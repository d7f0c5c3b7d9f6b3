# UC2: a Python branch that computed for 5 s was played again for ever

An independent test of the clients had a branch of `run.parallel` spend 7 s between two steps. Its run was handed back and claimed again without end, with no sign. The last release did that too.

**Cause.** A ping names the branch that blocks the thread, and the node excused only the main line. So an arm took its own code for another run's jam.

**Fix.** Each port knows its run, and no live branch jams its own run. Abandoned code still does, so that the run can leave it.

**UG8.** A test of that fix found the loop again for a branch that computes and then ends: its port was gone when the last ping was judged. A ping's branch is now traced to its run as the ping is read.

**Test.** `TestNoLiveBranchOfARunJamsThatRun`.
