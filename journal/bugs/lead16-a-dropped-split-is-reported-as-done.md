# Lead 16: `cluster split` reported a split that a recovery had dropped

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** It was found by reading. The command printed "partition 1 is split" as soon as the operation was no longer listed.

**Cause.** A recovery without the directory can lose the wish for a split. Unlike the other operations, `split` did not look at the layout at the end.

**Fix.** It succeeds only if a partition now begins at that slot.

**Test.** `TestASplitThatIsDroppedIsNotReportedAsDone` in `internal/cli`.

**Cost.** None.

**Relatives.** `drain`, `remove` and `replicas` already look at the layout.

**Review.** A second reader ran the tests of `internal/cli`, which passed. No other variant was tried.
