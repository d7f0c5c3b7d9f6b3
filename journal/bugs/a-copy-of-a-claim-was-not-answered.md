# The copy of a claim did not hear what the original had taken

**What was seen.** A benchmark with 400 workers once had a gap of 2,525 ms. We ran 400 Go workers, each with its own client, on three nodes in one process, at 100 runs a second and with no fault.
In four such runs, of 40 to 70 s, at least 5, then 43, 15 and no runs took that long or nearly, and live workers lost their leases.

**Wrong guesses.** That a roused lease was not renewed, and that a lease ended as spare with a claim under way. A trace at the leader showed that the worker had never heard of the run.

**The cause.** A claim may be parked twice, as when its client has given up an attempt. The client then listens only to the later copy. When one copy finds work, the leader answers the other too. It failed to in two cases.

- At its deadline, a poll is logged as a plain command, and may take work that has just come. Its copy then stayed parked until its own turn or deadline. With a few workers that turn comes at once, and with 400 it takes seconds.
- The look for the copy was forgotten if the next entry filled up, or spent its budget, before it came to it.

So the run waited until the lease ran out. A pop is the same kind of poll, and its job could lose its lease, and an attempt, in that way. No answer was wrong.

**The fix.** `serveTwins` follows every answer to a poll, and its note stays until a look has gone through the whole line. No row or entry means anything new.
`TestACopyOfAPollIsAnsweredWhenTheOriginalFindsWorkAtItsDeadline` and `TestACopyOfAPollIsAnsweredFromBehindAFullEntry` fail without it.
In three more runs of 70 s, no lease was lost, and the slowest runs took 170, 260 and 440 ms.

**Why there were copies without a fault.** That is not mended, and now costs only dials and messages.

1. About one Go client in sixty left a sound link within 40 s, because a streak of trouble had begun on it, and nothing more was sent there to end that. We did not trace what began the streaks.
   By reading, an answer that comes during a sweep can, and so can a renewal that moves to a new lease link.
2. Such a client then suspects that leader, and its gateway drops its quiet link there, and sends all of its parked calls again.
3. Their waits begin anew at the leader, so their clients time them out, and send copies.
