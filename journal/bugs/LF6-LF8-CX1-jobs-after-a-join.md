# LF6, LF8, CX1: a join kept too many popped jobs, and checked too few

Found by independent tests of the fixes for popped jobs. A job that a branch had left to run out failed the run's later call (LF8), or
was extended for ever by a loop of parallel pops (CX1). After a join that popped, a call was made though the run's own job was lost (LF6).

**Cause.** A join took over all of its arms' jobs for good. An arm's pop made it forget what it had done before, so the join assumed the worst.

**Fix.** A join checks only the jobs for which no call was made, and drops an earlier join's once one was. An arm remembers across its pops whether
it may have acked or passed on a job. Python uses Go's code.

**By design.** If the run had made a call for its own job before such a join, later calls are not checked, since it may have left that job on purpose.

**Tests.** "a join keeps the jobs of the forking branch beside those of its arms" (a test until format 13), `sdk/typescript/test/joined-jobs.test.ts`.
