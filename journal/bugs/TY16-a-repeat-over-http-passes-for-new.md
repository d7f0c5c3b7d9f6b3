# TY16: a repeat over HTTP that waited until after the release passed for new

Found by an independent test of the fix of TSX2, on real processes. A frozen node read a keyed signal's repeat just after the release, and its run charged under a second key.

**Cause.** Over HTTP and gRPC a request does not say when it was sent, so the node dated it when it passed it on.

**Fix.** A keyed signal with a start is dated from when it may have reached the node: when its headers were read, or before a stall of half a second or more that has ended
within the last 3 s. That goes back five minutes at most, which leaves half of the retry window.

**Cost.** If a release falls within a node's stall, new signals through that node are paused too, for those 3 s.

**Still open.** A repeat that waits in a proxy, on the network or in a shorter stall looks just like a new signal. Its check has a frozen proxy.

| not built | why not |
|---|---|
| Date all such signals some seconds back | The release is when operators let new signals in. Each of those would need a resume, and a longer wait would still pass. |
| Pause them all for the keys' retention | That is a day of pauses after each loss. |

**A clock that is ahead.** The same test suspected that a client 1 to 10 s ahead has such runs paused for ten minutes after a release. A partition takes a command from the future
for one of any age, and clients kept that lead. They now take off as much of it as no late greeting explains. A lead of 10 s to an hour is still kept, since the partition's time may be what is wrong.

**Tests.** `TestARequestThatIsReadJustAfterAStallMayBeAsOldAsThat`, `TestAKeyedStartIsAsOldAsItsRequest`, `TestAClientTakesOffASmallLeadOfItsClock` and its twin in TypeScript.
