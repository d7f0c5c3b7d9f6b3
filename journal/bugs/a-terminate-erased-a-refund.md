# A terminate erased a refund that was owed, and a failed refund read as a clean cancel

Found by an independent trial of the console. A refund that had failed a dozen times was only an open step, and a run's end forgets
those. A refund that had failed for good showed only in the second line of the run's error. Its dead letter had no uid, so after
`replace_if_failed` the link led to the new, completed run.

**Fix** (`owed.go`, format 13). A terminate records the open compensations as failed steps, lists the run, and marks it. All five ways to
terminate go through one function. Every undelivered message has the uid of its run, if there was one.

**The rule.** Home learns of a compensation only when its step is sent. What it has seen begin, and knows to have stopped, is `failed`.
Whatever else a failure, a cancel or a lost race may have left is `in_doubt`. That ends [TY5](TY5-a-handled-failure-was-listed.md) too.

| option | why not |
|---|---|
| New reasons, `compensation_unfinished` and `compensation_in_doubt` | This was the first design. The TypeScript SDK of `c0b31c01` throws on a reason that it has no name for, so one such letter would have broken its whole list. The kind `compensation` tells these letters apart instead. |
| Call every open compensation failed | An attempt under way may succeed, and an operator would refund twice. |
| List every terminated run that has effects | Most have no compensations, and the operator has chosen to skip those of the rest. The real debts would drown. |
| Have each SDK say how many compensations are registered | It would turn some doubts into answers, but changes every step of three SDKs, and older ones would still need the rule. |
| A column in the census | That counts only live runs. The filter uses the list of troubled runs and a timeline, so a count loads only the runs created in the same 16 ms as a marked one. |
| Clear the mark when the letter is discarded | The queue view would have to write runs, also archived ones. The mark is history, and the letter is the task. |

**What failed.** Reading the history a second time took a terminate of a full one to 21.9 MiB of work, against a bound of 16 MiB. It is read once.

**Left.** A run whose code has failed, but has not yet sent its first compensation, looks like one that goes forward. No search finds a run
that was replaced, or that was listed before format 13; their letters stay.

**Tests.** `owed_test.go` in the workflow view and in `keelsontest`, the story `owed`, and `TestARefundThatIsOwedIsMarkedFoundAndLinkedTo`.
