# Abandoned pops

## The problem

A pop stayed parked for up to five seconds after its caller had gone. It leased the next job, and the SDK released that, which counted as an attempt.
After a few consumers had stopped, or a few long polls had timed out, a new job could be a dead letter that no handler had seen.
`TestAnAbandonedPopCostsNoAttempt` shows it with a job of one attempt, in both SDKs and over HTTP.

There are three moments at which the caller can go: while the pop is parked, while its job is on the way, and by dying, when only the node is left to act.

## Options

Only the last was built. The others were dropped on paper, and nothing was measured.

**Let the client withdraw its call by its tag.** That mends the first moment only. It needs an index of clients' tags in the gateway, and misses a
copy of the pop that is parked by way of an earlier connection.

**Count an attempt only when the consumer confirms the job.** That costs a commit for each job, and a job that kills its consumer at once would never be counted.

**Let the gateway release the jobs in an answer that it cannot deliver.** This is wrong by itself. The client may be alive, and fetching the same stored reply
through another node. It would then work on a job that has been given to somebody else.

**Send the pop again, marked as abandoned.** It has the pop's id, so duplicate detection does the work. If no copy has been applied, this one records an empty reply,
which every other copy will get. If one has, the log gives its jobs back without counting the attempt. One command covers all three moments, and the
gateway can make it by appending two bytes to a command that it never decodes. The race of the third option is settled in the log too: a client extends what
a repeated pop brings, and a job that was extended is not given back.

## A livelock that this made

Once a job that was given back lost no attempt, it could be given back for ever. A fault test with 100 ms added to each sync found a queue that did not drain.
The job went to the pop that had waited longest, whose caller was the next to give up, and then to the next such pop. Before, it would have become a dead letter.
Two things mend it. The leader hands a job that was given back to the newest pop, and so does the TypeScript SDK among its own callers when a queue spans partitions (Go's take turns in no fixed order). And the Go driver, which knows its caller's deadline, ends a pop's wait twice the
measured latency before that, and makes no further pop in the time that is left. `TestAJobReachesOneOfManyImpatientCallersThoughAnswersAreSlow`.

## What is left

A job that is given back goes to the end of its line, and a rate limit has counted it. If the node has written the answer to a client that is dead or frozen, nobody can know
whether a handler saw the job, and the lease counts.
