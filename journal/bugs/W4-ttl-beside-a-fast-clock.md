# W4: a TTL that was set beside a fast clock did not count an outage

Found by the check of the promises from outside.

## How it showed

One node of three was away, and another's clock was an hour ahead, when a key got a TTL of a second. All nodes lost power for a minute, and came back with a majority of right clocks. The key was still there.

## Cause

A delay that begins while clocks disagree ends when the steady clock has counted it, or when it is over by the latest clock. The steady clock misses a power cut, and the latest clock was wrong.

## Fix

The doubt keeps both readings, and the partition remembers the last eight entries at which its clocks agreed again. Counting back from the first of those bounds the true time at which the delay began.
If that is before what the latest clock showed then, this clock was wrong, and the delay ends by the other reading. Until the clocks agree, a row whose earlier time has come is looked at every second.

That is sound only if no right clock lies between the two readings. So a stamp's lag now reaches up to the latest reading that is well below the ceiling, which matters in a group of five,
and up to the ceiling just after the leader's own clock has jumped.

## Test

`TestATTLThatWasSetBesideAFastClockCountsAnOutage`, `TestATTLEndsByTheClockThatProvesRight` and `TestLagCoversARightClockBetweenASlowAndAFastOne`.

## Cost

Format: new fields in doubts, in the head row and in open steps. No speed was measured. While clocks disagree, a signal may be held up, as the next section says.

## Relatives

- Jobs' delays, timers, back-offs and time-outs have the same doubt.
- A time-out that counts from the start of its wait ran out during an outage, and a slow clock hid that, so a later signal won. If the leader has changed since the wait began, and the deadline
  lies between the two clocks, the wait is now decided only once they agree, like a `WaitUntil`. `TestASignalLosesToATimeoutThatRanOutDuringAnOutage` fails without this.
  The wait that follows a signal which was set aside while clocks disagreed is not held in this way.

## What no rule can close

If the clocks never agreed before the outage, and that was longer than the fast clock's error, the nodes see the same as after a shorter outage with a slow clock on the other node, set right meanwhile.
To end early is worse, so the delay then ends late, by at most that error. For the same reason it may be late for as long as the clocks still disagree.
