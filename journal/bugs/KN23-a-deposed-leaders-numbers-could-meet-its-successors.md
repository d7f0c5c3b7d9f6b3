# KN23: a deposed leader's numbers could meet its successor's after a recovery

Found by reading, and never shown on real processes.

**Cause.** The counter takes no step at a partition's first entry, so two leaders' first entries gave out the same numbers. And
just after a leap a term may add only 250,000, while four entries were in flight, each with seven budgets of work.

**Fix.** The first entry holds no request, and nothing follows until it is applied. Near the mark, one entry is in flight. Both
are a leader's choices, so no format changes. A budget of pushes gives out 24,576 numbers, and seven such stay below the step.
That no other work gives out many more is still not proved.

**Cost.** For about ten seconds after a leap or a restore, committing and applying do not overlap.

**Tests.** `TestAPartitionsFirstEntryGivesOutNoNumber`, and `TestNearTheMarkFewEntriesAreInFlight`, which now allows one entry.
