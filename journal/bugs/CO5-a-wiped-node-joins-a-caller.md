# CO5: a wiped node joined the wrong cluster

Found by an independent test. It believed any caller while its seeds were down.

**Fix.** The caller's layout must have one of the seeds.

**Test.** `TestAWipedNodeJoinsOnlyTheClusterThatItWasToldTo`.
