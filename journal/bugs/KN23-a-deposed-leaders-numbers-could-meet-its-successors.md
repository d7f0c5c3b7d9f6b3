# KN23: a deposed leader's numbers could meet its successor's after a recovery

Found by reading, and never shown on real processes.

**Cause.** The counter takes no step at a partition's first entry, so two leaders' first entries gave out the same numbers. And
just after a leap a term may add only 250,000, while four entries were in flight, each with seven budgets of work.

**Fix.** The first entry holds no request, and nothing follows until it is applied. That is a leader's choice, so no format changes.

**Tried and undone.** Keeping one entry in flight near the mark made `TestANodeThatKnowsOnlyAnEarlierVouchBreaksNoPromise` fail,
since its clients did not finish in time. Why was not traced.

**The second fix.** From format 11 on, an entry counts its numbers, and begins no item past 30,000. Four entries then stay below a
term's least step unless one item gives out over 32,500. A transaction is refused as too large past 25,000, and what an item passes on to
others ends after 4 MiB of work, which is 16,384 rows. The cost: an entry that is full of several kinds of work leaves more to the next.

**Test.** `TestAPartitionsFirstEntryGivesOutNoNumber` and `TestFourEntriesGiveOutFewerNumbersThanAnyTermAdds`.
