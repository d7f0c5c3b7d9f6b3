# WF17: the repeat of a claim handed over a paused run

An independent test of workflows found it. The answer had no word of the pause, so the worker made the run's call.

Leaving the run out would be wrong, since only that worker can yield it. The answer now has the worker open each call first, and
the opening is fenced. Released workers obey that too.

`TestARepeatedClaimLetsNoCallOfAPausedRunBegin` covers it.
