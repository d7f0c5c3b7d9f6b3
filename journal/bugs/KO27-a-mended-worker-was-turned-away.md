# KO27: one mended worker among a hundred freed blocked runs slowly

Found by [a test of wake-ups](wake-ups-under-test.md).

**Cause.** An idle crowd got one visitor in 30 seconds, and that was seldom the one with new code.

**Fix.** While a visitor's workflows have blocked runs, the leader lets in one more each second, but the same id of code only once in five minutes (`partition/visitors.go`).
So the workers that panic use up their chances, and leave the rest to the mended one.

**Cost.** At most one more lease a second in each partition that has blocked runs, which is what a busy one takes in any case. It was not measured on a large cluster.

**Test.** `TestAVisitorWithNewCodeIsTakenWhileRunsAreBlocked`.

**Open: TY19.** An independent test showed that this is only a part. On 32 partitions, 113 to 159 of 200 runs were done after a minute, against 35 before.
The hundred workers each have an id of their own, and compete for the one place a second. `make open-checks` shows it.

**A failed attempt** let in every id at once. Then only 5 of 200 were done after a minute, in one run on a crowded machine, and it was taken back.
By reading, the workers that panic then soon fill the 64 places of a run's `TriedBy`, after which it is offered to nobody until its back-off ends.
A fix needs an id that workers with the same code share.
