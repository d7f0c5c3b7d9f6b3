# LD16: a restored interval charged past periods under new keys

An independent test of restores found it. Older formats moved the times after an outage.

Made-up runs whose times may have moved are paused before their first call, for a reason that no release ends. That costs an
operator a decision. The first fix left out the first time after the restore, which may overlap the lost history's last period.

`TestTheRunsThatAnIntervalMakesUpAfterALossAreHeldIfItsTimesMayHaveMoved` covers it.
