# RC3: a paused node used up a Python step's time-out

Found by an independent record of clients' requests. The attempt's clock runs in the node, and stopped only once the node had read the request.

**Fix.** The node measures its link's stalls by the pings. A time-out does not count if the code used the cluster, and stalls took a tenth of its time, or its end. With no such bound, a call that hangs would never fail on a jittery link. The worker also times its own waits, and the node adds what it has not seen of them.

**Test.** `TestOnlyAStallOfTheLinkExcusesATimeOut`, `TestAShortStallExcusesATimeOutOnlyIfItTookItsEnd`, `test_short_stalls_of_the_link_are_not_charged`.
