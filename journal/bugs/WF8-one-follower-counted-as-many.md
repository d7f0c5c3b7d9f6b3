# WF8: one run that used a shared child 64 times counted as 64 runs

Found by an independent test of workflows. Its further waits failed, and so did those of other runs.

**Cause.** Each start added an entry to the child's followers, and the limit counted entries.

**Fix.** The limit counts runs. In a long list, a run's further starts share one entry, so that the child's row stays bounded.

**Test.** `TestOneRunUsesASharedChildInManyStarts`.
