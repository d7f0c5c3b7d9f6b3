# TK1: a run that gave up a lost batch failed at its next call

An independent test of KO9's fix let two leases run out, caught the ack's `lease_lost`, and made a call to report it.

**Cause.** Only the jobs that a failure names are excused, and a queue's refusal names the first lease that it meets.

**Fix.** Before it records such a refusal, the worker extends the rest of that job's batch, and names those that are lost too, as a call's failure does.
That costs one command for each other job, on this failure only. To excuse the whole batch after a refused ack would have brought KO9 back.

**Left.** A job of the batch that is lost only later fails one call, which is KO9's price.

A message has 4 KiB, which names about 100 jobs, so a larger batch at first failed a call for each further 100. The failure's details now have the names
if its message has no room (`TestALostBatchOfAnySizeFailsOneStep`). Words for "the whole batch" were considered: an id does not tell a batch,
since a job can be popped twice, and a job that has ended is no longer held.

**Test.** `TestARefusedAckReportsAllLostJobsOfItsBatch`.
