# KO36: a completed child counted as terminated

Found by reading.

**Cause.** The next run under an id waited for every member of the terminated run's scope. A completed child passes no order on, and may stay for a canceled descendant, whose compensation can wait for anything.

**Fix.** Such a child answers the order, and only its remnants count from then on. To pass the terminate down was rejected: it would end refunds that are under way. The other two circles of this lead ended with [Rule 1](../design/four-rules-for-runs.md).

**Test.** `TestTheNextRunWaitsForNoChildThatHadCompleted`.
