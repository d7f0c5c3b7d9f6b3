# TQ4: each hand-over restarted the balancer's wait

An independent test found it in the control of [TQ2](TQ2-an-outage-kept-leads-out-of-the-leader-zone.md). It is in `f3fb8e5f` too.

**How it showed.** With `--balance-after 10s`, 2 to 5 of 24 leads were back in the leader zone after 35 s.

**Cause.** The controller asks both nodes just after a hand-over, and caught them in its election. That made the new leader's node ailing, so every wait began again.
The tests' model of a cluster had elections that took no time.

**Fix.** For 16 rounds after its hand-over, a group's trouble makes no node ailing, and a lead in its election counts for the node that it was handed to.
Without that count, the balancer would overshoot. An ailment, or trouble in any other group, still counts at once.
To ask a little later would not do, since the regular survey can catch the election too.

**Cost.** A node that fails only in groups that it is handed may be handed up to 16 before the balancer stops.

**Tests.** `TestTheElectionOfAHandOverDisturbsNoOther`, and `TestANodeThatStaysUnwellAfterAHandOverGetsNoMoreLeads` for that bound.
