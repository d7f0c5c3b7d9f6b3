# LD16: a restored interval charged past periods under new keys

An independent test of restores found it. Older formats moved the times after an outage.

Made-up runs whose times may have moved are paused before their first call. That costs an operator a decision.

`TestTheRunsThatAnIntervalMakesUpAfterALossAreHeldIfItsTimesMayHaveMoved` covers it.

It stays open, since the check from outside fails, and now so does its control. No past time was charged again in either.
The check counts the first time after the restore as a repeat, which in the control is a new period. After an outage, that time
comes early and overlaps the last period of the lost history. Nobody else has reviewed this reading.
