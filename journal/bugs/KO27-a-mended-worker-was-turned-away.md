# KO27: one mended worker among a hundred freed blocked runs slowly

Found by [a test of wake-ups](wake-ups-under-test.md).

**Cause.** An idle crowd got one visitor in 30 seconds, and that was seldom the one with new code.

**Fix.** While a visitor's workflows have blocked runs, the leader lets in one more each second, but the same id of code only once in five minutes (`partition/visitors.go`).
So the workers that panic use up their chances, and leave the rest to the mended one.

**Cost.** At most one more lease a second in each partition that has blocked runs, which is what a busy one takes in any case. It was not measured on a large cluster.

**Test.** `TestAVisitorWithNewCodeIsTakenWhileRunsAreBlocked`.
