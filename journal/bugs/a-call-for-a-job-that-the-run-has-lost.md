# A call ran for a job that its run had lost

A step popped a job, and the run was away for longer than the lease. Another consumer took the job. The replay gave the recorded job, and the next call acted on it too.
A call that outlasted the lease did the same with no fault at all, since nothing extended it.

## Fix

Each branch works out from its events which jobs its last pop still holds. The worker extends them by 30 s before a call, and every 10 s during one.
If a lease is lost before the first call has begun, that call is recorded as refused with `lease_lost`. So the replay needs no clock, and the fix works on format 5.
That call is opened before its code starts. Otherwise the next holder could not tell a call that never began from one that had acked the job.

The tests are in `steps_jobs_test.go` and `popped-jobs.test.ts`.

## Options

| option | verdict |
|---|---|
| Check at the replay. | The code would leave its history. |
| Refuse every call while a lease is lost. | The first draft. A lease may be acked in a call, or by a child or a process that was given it. An acked job leaves no row, so the queue cannot say who acked it, and sound runs would fail. |
| Count all jobs ever popped. | A loop that lets a job's lease lapse on purpose would fail at its next job. |
| A lease that belongs to the run. | It closes every case. But `Lease` would no longer be how long the job is held, a paused run would hold its job and order key for ever, and each end of a run would need a message to the job's partition. `HandleQueue` already gives a job to a run. Not built. |

## The fix refused sound calls in a parallel step

A second reading found it. Each arm had its own copy of the jobs, so one arm's ack looked like a lost lease to the others. A run that popped several jobs and gave each a branch failed, though it worked with format 5.

The arms now share one check, made before the first step of any of them that could end a lease. If the leases are live then, or the history shows such a step, no arm's call is refused.
To end the check at every parallel step would be simpler, but would let calls begin for a job that was lost before it. `TestABranchMayAckAPoppedJobBeforeItsSiblingsCall` failed before.

## What is left

A run that loses the lease after its first call has begun, or after a step that carries a payload, goes on until its ack is refused. That is the position of any consumer that is frozen in its handler.
A worker of format 5 does not open the call. If it dies within one, and the lease ends, a new worker reports that call as not made.
