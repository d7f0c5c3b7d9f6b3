# C3, C4, C5 and Q11: one wrong clock lengthened delays, lost a time-out, and backdated records, runs and schedules

Found by the review of the whole system at `83aab9c`.

## How it showed

Two nodes of three came back from an outage, one with a slow clock, so log time trailed by the outage.

- C3: a TTL or a sleep of a second lasted as long as the outage had.
- C5: a read since a time passed over new records, and a sleep until an hour after `Run.Now` ended at once when log time caught up.
- Q11: a new schedule started a run for a time before it was set.
- C4 needed only a fast clock on the leader. After a signal that did not decode, a wait's time-out was a day away.

## Cause

A delay added all of `Lag`, which log time may never make up. Records, `Run.Now` and schedules took log time for the true time. The wait after a signal that was set aside got only the later of the first wait's two times.
And a leader's own fast clock raised the ceiling even while the others outvoted it.

## Fix

The time is *uncertain* while the ceiling is over a second ahead of log time. No rule can then tell a slow clock from a fast one, so nothing guesses.

- A delay allows for a `Lag` of up to a second, and leaves more to its doubt, which the steady clock ends.
- A run keeps the doubt of a wait that a signal has ended, and the wait after a `SET_ASIDE` takes it over. The SDKs are unchanged.
- A record or a schedule keeps the ceiling and the aging clock. Once the clocks agree, counting back on the aging clock gives the latest that its true time can have been.
  A read from a time searches by that, and a schedule counts its first time from it. So a fast clock leaves no lasting error either.
- The step `now` is answered with `too_early`, which both SDKs send again.
- The ceiling follows a jump of the leader's own clock only until the next round.

## Test

- C3: `TestALagThatIsNeverMadeUpLengthensNoTTL`.
- C4: `TestAWaitKeepsItsTimeoutPastSignalsThatAreSetAsideWhileClocksDisagree`, `TestAFastClockThatIsOutvotedLeavesTheCeilingAlone`.
- C5: `TestAReadFromATimeAllowsForRecordsThatWereAppendedWhileClocksDisagreed`, `TestARunIsToldTheTimeOnlyWhileTheClocksAgree`.
- Q11: `TestAScheduleThatIsSetWhileClocksDisagreeCountsFromTheTrueTime`, `TestANewScheduleWaitsUntilTheClocksAgree`.

## Cost

While one node of three is away and the other two clocks are over a second apart, `Run.Now` may wait, and its run then stays with its worker and logs a few requests a second. The first run of a schedule that was set in that time
waits too, and a read from a time may begin too early. Records, runs and schedules have new fields, which are empty while the clocks agree. No speed was measured.

## Relatives

- Jobs' delays, back-offs, retries and time-outs all go through `Delay`, and `@every` through the same schedule. A visit no longer lasts for the outage either, and may end early at a jump, which only repeats its step.
- These may need no outage, since an idle partition's last entry can be an hour old. The fixes look only at the stamp, whatever made it trail.
- **Not mended:** the times that records, runs and jobs *show*, and by which lists of runs filter, are still log time.

## Review

A second reader showed that a signal won a `WaitUntil` after the true deadline, whether it came before the wait or during it. Such a signal now keeps the ceiling and the aging clock,
as a record does. If the deadline lies between the two clocks, the wait is decided only once they agree, and it looks every 5 s. That holds up the wait if the later clock was the wrong one,
but no rule can know that sooner. `TestASignalWinsOnlyIfItCameBeforeTheTrueDeadline` fails without this. For a time-out that counts from the start of its wait, see [W4](W4-ttl-beside-a-fast-clock.md).

Nothing showed why a run stood still at `Run.Now`. The leader now logs a warning: `TestALeaderSaysThatItsClocksDisagree`. The run's description says so too, as it does of an undecided wait: `TestARunThatWaitsToBeToldTheTimeSaysSo`.
Lists of failing runs leave such a run out.

Later, a sleep, a retry, a delayed start, a delayed job and a TTL were set while log time trailed by a day, and a schedule was replaced then. All held across a restart, whether log time caught up or not. A fork lost the time-out of C4: see [A3](A3-fork-loses-a-kept-timeout.md). With the fix of C3, C4 or Q11 taken out of the views, its test fails.
