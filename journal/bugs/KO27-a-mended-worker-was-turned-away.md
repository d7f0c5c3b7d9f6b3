# KO27: one mended worker among a hundred freed blocked runs slowly

Found by [a test of wake-ups](wake-ups-under-test.md).

**Cause.** An idle crowd got one visitor in 30 seconds, and that was seldom the one with new code.

**Fix.** While a visitor's workflows have blocked runs, the leader lets it in, but the same id of code only once in five minutes (`partition/visitors.go`).

**A first form** let in one such id a second. An independent test (TY19) showed that a hundred workers, each with an id of its own, compete for that place:
on 32 partitions, 113 to 159 of 200 runs were done after a minute. Now the mended worker's tour, of one partition a second, is what takes the time.

**Cost.** Each partition that has blocked runs opens one more lease for each worker in five minutes, or about three a second among a thousand.
That was not measured on a large cluster.

**Test.** `TestAVisitorWithNewCodeIsTakenWhileRunsAreBlocked`.
