# L32: after a vouch, a site applied a request that it had refused

Found by a tester, by reading.

**How it showed.** A site refused a step's request, and the worker tried again or recorded the failure. The site then went back to an old disk, and got the first request again from home's outbox. Now it succeeded, and the run was paused over effects that it should not have had.

**Cause.** A site skips what was sent before home knew of a recovery ([K16](bug-K16-a-deposed-heir-applies-a-step-twice.md)). It judged that by the layout's count of recoveries, which a vouch does not raise.

**Fix.** A partition names its last vouch, and skips each request that does not carry that name. Home learns the name from the skip, or from a probe that returns, and keeps it for the site's slots.
A request with the name was therefore sent after the vouch, and no lost entry can have answered it. The name also comes home behind any old success that the vouch has brought back. No two clocks are compared.

**Test.** `TestAVouchedSiteDoesNotApplyARequestThatWasAnswered`, `TestARunIsPausedIfAVouchedSiteFindsThatARecordedStepWasLost` and `TestOnlyAHomesFirstRequestAfterEachVouchIsSkipped` fail without the fix.
`TestAChildGetsBackThePlacesOfFollowersWhoseNoticesAVouchHasLost` covers the roll call after a vouch, which already worked.

**Cost.** After each vouch, the requests that a partition sends to that site before the first answer comes take one more attempt, however much later that is. Format: a field in requests, outcomes and probes,
and in a partition's head about 20 bytes for each site that it knows to have had a vouch.

**Still open.** K16's rules for a next attempt at *another* site go by recoveries alone. If a vouch brings back a deposed leader's success at the first site, both attempts have effects. The run is paused, and the reason says so.
`TestAVouchForADeposedLeaderDoesNotApplyAStepThatWentElsewhereTwice` is expected to fail.

No rule in the views can mend it: the old entry is applied before the first entry that tells of the vouch, and the other attempt may be recorded long before. The vouched replicas would have to drop their unconfirmed entries, as an overtaken heir does.
They must not do so always, since a vouch for current disks would then lose acknowledged writes. So they would have to ask home, which may itself be waiting for the vouch, and then all cut their logs before any of them votes. That is a change to consensus, and was not built.
