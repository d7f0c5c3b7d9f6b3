# TQ2: with the balancer off, an outage kept leads out of the leader zone

An independent test of the rule for [piled-up leads](../design/after-a-power-cut.md#the-pile-up) found it before a release.

**How it showed.** With `--balance-after 0`, a leader zone that came back last led nothing, for up to five minutes.

**Cause.** The outage took the place of the preference as the reason for a hand-over. Its wait is at most the balancer's, and 0 is never.

**Fix.** An outage has no aftermath while the balancer is off.

**Test.** `TestAnOutageDoesNotDelayTheLeaderZoneWhileTheBalancerIsOff`.
