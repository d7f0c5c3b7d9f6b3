# TH1: a queue that had filled the disk could never be worked off

An independent test of the new rules for full disks found it, before their release. With 24 MiB free, a consumer got none of 10,000 jobs, and nothing else deletes a ready job.

**Cause.** Pops, cancels and terminations were refused below a quarter of the headroom, and the timers of jobs were held. Being ahead of the pace and having no room
were one state, so work could not be paced without also being refused there.

**Fix.** `AheadOfPace` is a state of its own. That work bears any shortage, and waits its turn at [a pace that falls with the room](../design/full-disks.md).
So do the small messages that it sends to other partitions. An ack gives its job's bytes back to the pace, so only a consumer that acks nothing stays slow.

**Tests.** `TestWaitingPopsGetTheirJobsAtThePaceOfATotalShortage`, `TestTheAckOfALargeJobLetsTheNextBePoppedAtOnce` and `TestDelayedJobsAndThoseOfLapsedLeasesCanBePoppedInATotalShortage`.
