# LD16: a restored interval charged past periods under new keys

An independent test of restores found it. Older formats moved the times after an outage.

Made-up runs whose times may have moved are paused before their first call. That costs an operator a decision.

`TestTheRunsThatAnIntervalMakesUpAfterALossAreHeldIfItsTimesMayHaveMoved` covers it.
