# A fork dropped its job's room under a queue's limit

Found as a lead by an independent test of workflows. Under a concurrency of 1, the next job's run began beside the fork.

**Cause.** A fork took over its source's place among ordered jobs, and not the queue's permit.

**Fix.** It takes both. **Test.** `TestAForkKeepsItsJobsRoom`.
