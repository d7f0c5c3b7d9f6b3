# PP1: `vouch --all` left the new half of a split stopped

Found by a tester of the operator's tools, on real processes, in four runs of four.

**How it showed.** The power was cut when the layout had the new half and no replica had forked it, and one node stayed down. `vouch --all` exited with 0, but half of the slots stayed unserved,
and the next step of the runbook failed until a second vouch. Nothing was lost.

**Cause.** The half is forked only once its parent goes on, and begins in doubt. The command waited only for the groups that it had vouched for.

**Fix.** It also waits for their unfinished halves, and vouches again if those are all that waits. Its warning already named groups that were split from the listed ones.

**Test.** `TestAVouchForAllCoversAHalfThatForksAfterIt`, which has a stand-in for the cluster. The tester's script passes on real processes.

**Cost.** None.

**What a tester of this fix found (RR4).** The script still failed in 4 runs of 22, in which the half was only in the directory's log before the vouch. The command now looks for halves in each status, and 42 runs of 42 passed.
