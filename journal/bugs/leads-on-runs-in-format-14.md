# Leads on runs, settled for format 14

An independent reader of the views listed these.

| lead | verdict | test |
|---|---|---|
| A terminate lists nothing once the commit after a signal is open. | True: the ledger of messages showed it in a quarter of its seeds. Such a signal is now set aside. To list one before an open call as in doubt too was tried, and taken back: the code has acted on that, and two audits rightly counted two fates. | `TestATerminateListsASignalWhoseCommitHasNotApplied` |
| A child's remote step replaces its own id while a successor waits, and leaves a row among the runs that are still ending. | True. The second successor lacked the time by which the first had been indexed. | `TestAStepThatReplacesItsOwnRunsSuccessorLeavesNoRowOfThat` |
| A run expires while its outbox waits. | True, and [mended](OP13-a-short-retention-forgot-a-stray-call.md). | `TestARefundWaitsForWhatTheRunBeforeHasSent` |
| Signals were seen twice, or seen and listed, in loads with forks. | The ledger finds both in format 13, and neither in 14. The records of those loads were not examined. | `TestFamilies` |
| A fork from step 0 does not wait for a child of its source that is terminated later. | True by reading, and no bug. That fork has taken over nothing, and the child went on with its source. The guide now says that a fork waits for what had been cut short by then. | |
| A child that has passed to a fork is not canceled when the fork's branch of the same name loses. | True by reading, and no bug. A fork copies no step of a race that is not joined, so its branch has not started that child. The child still ends with the fork. | |
| KO42: a run that a bug blocked in format 12, and that is paused and terminated after the raise, lists nothing. | Refuted: a pause and a resume both remember the bug. One that was paused before the raise has no trace of it. | `TestARunThatABugHasBlockedInFormat12IsListedAfterTheRaise` |
