# LF1, LF2, LF5, LF6: regressions from the fixes of late successes and of popped jobs

An independent test of those fixes found them.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| LF1 | A successful call was made twice, or recorded as canceled. | Another branch's late success took the run from its holder. | In a branch, a late success is refused while the run is held. | `TestALateSuccessCostsNoOtherBranchItsCall` |
| LF2 | A late success that did not fit the history met a bug in every replica. | Its step had no hold, which the refusal names. | It has the sender's. | `TestALateSuccessThatDoesNotFitIsRefused` |
| LF5 | A job that no key opens never became a dead letter. | A lease that was marked as unseen excused even a release. | A release counts. So a loop of pops and releases can again make such a job a dead letter. | `TestAPopWithoutTheCodecsKeyCostsNoAttemptAndCanStillAck` |
| LF6 | A run's own job went to a second consumer during a call. | A join replaced the branch's jobs with those that its arms had popped. | It keeps extending both, in Go and TypeScript. | "a join keeps the jobs of the forking branch beside those of its arms" (a test until format 13), for Go only |

That fix of LF6 [needed another](LF6-LF8-CX1-jobs-after-a-join.md).
