# KO4: nobody checked a busy leader

Found by reading, in [an independent test of followers' rows](rows-under-test.md). The manual had admitted it.

**How it showed.** By default, both followers of a busy partition took their leader's rows for 31 stretches of 32. What a leader with damaged memory got wrong went to all three copies, with its digest, and nobody noticed.
And a replica that was rebuilt from that leader's snapshot helped to outvote a sound one.

**Cause.** A copy was taken for a check.

**Fix.** The leader gives one voter no rows, and a snapshot's sender counts as a giver. [The design](../design/rows.md#one-voter-checks) has the rule and its cost.

**Tests.** `replica/checker_test.go` plants a wrong row, settles the tie, and counts who has executed each entry under faults. Half of the simulator's seeds with rows have a checker, and assert that each stretch leaves a voter out.
That failed in 3 of 200 seeds (28011021, 28011145 and 28011179), where one node had an old member and its successor, one as the checker and one as a taker. The old one is now neither.
The mutants are `checker-takes-rows`, `checker-trails-without-bound` and `snapshot-has-a-vote`.

On real processes with default flags, a digit of a counter was changed in a busy leader's memory, and the counter was then raised. The leader and the follower that took its rows had the wrong sum, and the checker had the right one.
All three raised the alert, nothing was deleted, and the runbook's steps left three sound copies.
