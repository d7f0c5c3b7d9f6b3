# TU1: a release resumed one run in each commit

An independent check of clients' records under faults found it.

**How it showed.** After a vouch, `workflow release` freed about 330 runs a second on an idle cluster.

**Cause.** It sent each resume only when the last had been answered.

**Fix.** Up to 512 are under way at once. After a failure it begins no more, waits for those, and says how many were released.

**Test.** `TestTheResumesOfAReleaseShareCommits`.
