# TD4: after a recovery, a backlog made a limit forget its popped jobs

Found by an independent test of [the fix of KN50](KN50-a-limit-forgot-its-work-after-a-recovery.md), on real processes. With 1.5 million jobs
in a partition, a second job was leased under a concurrency of 1.

**Cause.** A gate freed what nobody had reported for ten seconds, and the walk of all runs and jobs took longer.

**Fix.** It also waits until every partition has answered a roll call, which none does during its recheck (`limit/roll_call.go`).

**Wrong guess.** The first form sent the call round a ring, and then waited five seconds for reports that it might have overtaken.
`TestNoLimitStaysShutAfterARecovery` objected to that wait. Each answer now goes straight to the caller, behind its partition's reports.

**Cost.** The room of a permit whose return was lost stays shut while any partition is down. A call takes two messages for each partition.

**Test.** `TestALimitKeepsItsRoomUntilEveryPartitionHasReported`.
