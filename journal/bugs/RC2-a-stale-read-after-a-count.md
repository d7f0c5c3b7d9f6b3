# RC2: a stale read missed the writes of a run that had been counted as completed

Found by an independent record of clients' requests.

**Cause.** Only a list with an ended run counted as news of steps. A count has no runs, and an empty list of unfinished runs tells of an end too.

**Fix.** Every list and count of runs is such news, and so is a start or a signal that may replace a run. The cost is one read from each leader after those.

**Test.** `TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps` and `TestAStaleReadAsksTheLeaderAfterAStartThatMayHaveReplacedARun`.

The end of a bulk terminate is such news too, in Go and in TypeScript.
