# TZ2 to TZ4: holes in the repairs of clients

An independent test of the fixes to the SDKs found them. Each came with one of those fixes.

| | how it showed | cause | fix | test |
|---|---|---|---|---|
| TZ2 | Beside slow downloads, a consumer stayed with a dead partition, and got no job from the others. | Any slow answer renewed a pop's patience. | In all three SDKs, none does once the partition has been called unavailable. | `TestAPopLeavesADeadPartitionWhileOtherAnswersArrive` |
| TZ3 | Large results on a thin uplink stopped a Python worker's other calls again and again. | The echo had the time of the last ping that was read, and so aged with both directions. | It has the latest time that any ping proves, counted on at 99% to allow for a slow clock. | `TestAnEchoLeavesOutTheDelayOfPingsAndNeverRunsAhead` |
| TZ4 | With a codec, `Keys` could not read a counter. | Counters are stored plain, and only the handle says that this is expected. | The refusal stays, since it keeps out planted values. The changelog and the guide now name it. | |
