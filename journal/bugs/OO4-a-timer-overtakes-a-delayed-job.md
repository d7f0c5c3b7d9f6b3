# OO4: in `keelsontest`, a later timer overtook a delayed job

Found by a tester of the clients.

**How it showed.** A wait of 24 h and a minute timed out before a job with a delay of 24 h had started the run that was to signal it. No cluster does that (D119).

**Cause.** A node does not tell its clients when a delayed job is due, so the clock skipped in strides of 1% of the time so far.

**Fix.** The node is in the test's own process, so it is asked directly for the next deadline in the workflow's queue. The strides are gone.

**Test.** `TestADelayedJobStartsBeforeALaterTimeOut`.

**Cost.** None.

**What a tester of this fix found (RR2).** At first the node gave the next of all its deadlines. A lease's end moves on with each skip, so beside one the clock crawled. `TestALeaseDoesNotHoldUpTheSkipToADelayedJob` shows that.
