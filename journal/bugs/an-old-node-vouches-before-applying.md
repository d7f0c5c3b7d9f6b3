# In a rolling upgrade, a vouch could check the clocks against an unapplied counter

A review of [the proof](../design/old-disks.md#a-report-without-applying) found it before a release. It was not shown on real processes.

**Cause.** A node of `f3fb8e5f` serves `vouch --all` for a group once no replica waits for a node that answers. It takes that to mean that those have applied their logs.
A new reporter ended the wait without applying, so numbers from a fast clock could have been missed, and given out again.

**Fix.** A report has the applied index until its replica is in format 14, in which no such node is left. A check in the command line would not bind the old command line.

**Cost.** Until the raise, a group [waits for its slowest follower](a-power-cut-waits-for-the-slowest-follower.md) after a power cut, as in the last release.

**Test.** `TestALaggardIsAwaitedWhileANodeOfFormat13MayServeAVouch`.
