# KN7: a job that nobody had seen became a dead letter during a fault

A check of queues under faults found four such dead letters.

**Cause.** The driver gave up after 5 s on telling a partition of an abandoned pop, and only dropped a job whose lease had run out on its way.

**Fix.** It gives such a job back too, and keeps trying for the retry window, with at most 256 such efforts at once. A client that dies with an answer in hand still costs an attempt: the cluster cannot tell it from one that the job has killed.

**Test.** `TestAJobWhoseLeaseRunsOutOnItsWayKeepsItsAttempt` and `TestAPopIsStillAbandonedAfterAnOutage`.
TypeScript had the same limit of 5 s: see `sdk/typescript/test/long-outage.test.ts`.
Python had both faults: see `test_a_job_whose_lease_runs_out_on_its_way_keeps_its_attempt` and `test_an_unseen_job_gets_its_attempt_back_after_an_outage`.

"an unseen job keeps its attempt if its client closes in an outage" (a test until format 13) is expected to fail.
