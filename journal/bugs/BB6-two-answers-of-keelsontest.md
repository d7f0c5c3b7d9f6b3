# BB6: two answers of `keelsontest` differed from a cluster's

Found by a tester of the clients, on real processes.

**How it showed.** `Replay` passed code that dropped a field of a continued run's input, and the deploy then blocked the run. And `Await` without a uid gave the result of a later run under the same id.

**Cause.** A history did not say which version had made the input. The test's clock was told to skip until the end of whichever run had the id, and the next run began in the entry that ended the first.

**Fix.** A history carries `input_version`. In `keelsontest`, an await first looks which run has the id, and keeps to that.

**Test.** `TestReplayFindsCodeThatDropsAPartOfAContinuedRunsInput` and `TestAwaitKeepsToTheRunThatItFinds`.

**Cost.** `HistoryResult` has one more field. No entry, row or file has changed.

**Relatives.** A history that was exported before this lacks the field, and is replayed without the check.
