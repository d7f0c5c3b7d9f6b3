# No run stayed in a worker with a small `MaxRuns`

Found by reading, before any release had it. It cost only replays.

A run [stayed through a wait](../design/long-histories.md) only while over half of its lease's credit was free. But the two parked claims reserve up to 256 of that credit. So with `MaxRuns` of 512 or less, hardly any run stayed, though the option's doc promises a quarter.

`TestTheRunThatHasStayedLongestMakesRoom` has `MaxRuns` 4, and passed for that reason: its old run left first because every run left at once. So nothing tested an eviction for room in a real worker.
The test now requires that each run is held while it waits, and failed without the fix.

A stay no longer asks for free credit. Its own bound leaves three quarters of each lease's credit to other runs.
