# N2d: in Go, a renewal that was late only after a time-out excused that time-out

Found by `TestCodeThatOutlastsItsTimeOutShowsAsFailing`, which failed now and then with 15 copies on one core.

**How it showed.** Code ignored its context and outlasted its time-out. Its step was put off as if Keelson had kept it waiting, so the run showed no failed attempt, and the code could run more often than `MaxAttempts`.

**Cause.** A time-out [does not count](N2b-N2c-the-clock-stands-still.md) if the worker's lease is in doubt when the time is up. For code that is abandoned, the worker looked at the lease only then, which is a second later.
In all nine cases that were traced, the lease had been sure at the deadline, and had fallen into doubt within the wait that followed.

**Fix.** Abandoned code is excused only if the lease's doubt began by the deadline. TypeScript abandons code at its time-out and looks at the lease then, so it is unchanged.

**Test.** `TestAbandonedCodeIsExcusedOnlyByALeaseThatWasInDoubtAtItsDeadline` has a clock of its own. The test that found the bug is unchanged.

**Cost.** If a worker is frozen across a deadline that lies within its lease, and still holds the run afterwards, that attempt can now count. That was so before for a freeze of under two seconds.
