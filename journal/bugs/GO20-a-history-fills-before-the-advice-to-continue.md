# GO20: A loop that pops jobs fills its history and is blocked, before `ShouldContinueAsNew` ever turns true

Found by a test of the Go worker from outside. A history was full while `HistoryUsed` said 0.25.

**Cause.** The estimate leaves out most of a popped job.

**Fix.** The advice, the warning and the bounds on memory also go by the events' true size. `HistoryUsed` stays, since code
branches on it. TypeScript now has the same rule.

**Test.** `TestTheAdviceToContinueAsNewCountsAllThatIsStoredOfPoppedJobs`.
