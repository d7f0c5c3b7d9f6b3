# WF18, KN12, KN13: forks and strays that compensations knew nothing of

Found by an independent test of workflows, and by a review of the known issues. A fork counted on a child that its source had
canceled, and a parent refunded while a fork of its child paid.

**Cause.** Canceling the children left no mark that a fork looked at. A fork that did not stand in for its source was in no scope,
and nor was a child whose start a recovery had taken from its parent.

**Fix.** The first fork is refused. The others ask the parent for a place (`adoption.go`), and are paused if that comes too late.
A fork that stands in gets the signals for its source's id.

**Tests.** `TestAForkCannotCountOnAChildThatItsSourceHasCanceled`, `TestAParentAdoptsTheForkOfItsChildOrElseThatIsPaused`,
`TestAForkThatStandsInGetsTheChildsSignals`, `TestAParentAdoptsTheChildWhoseStartItHasLost`.
