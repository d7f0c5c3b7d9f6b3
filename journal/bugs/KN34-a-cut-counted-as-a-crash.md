# KN34: a sound run was paused because its workers were cut off

Found by a review of the known issues. Four cuts during four probations paused a run as if it had killed its workers.

**Cause.** Home sees only that a lease has expired.

**Fix.** A worker that has lost its lease while it ran a suspect alone says that it lives, once the code has returned.
Home then takes the crash back, and ends the pause (`probation.go`). A Python worker whose node has died says so through its next node
(`TestARunIsNotPausedForTheLossOfAPythonWorkersNode`).

**Left.** Four real kills in four probations still pause a run, since nothing tells them from its own.

**Tests.** `TestARunIsNotPausedForWorkersThatWereOnlyCutOff`, `TestAWorkerThatWasOnlyCutOffEndsItsSuspectsPause`.
