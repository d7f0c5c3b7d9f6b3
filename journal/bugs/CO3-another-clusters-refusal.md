# CO3: another cluster at a former address closed clients for good

Found by an independent test of the core.

**Cause.** A refusal of a token did not say whose it was, and the clients took the address for a load balancer.

**Fix.** A client names its cluster when it dials again, and another cluster's node answers that it is unavailable. Naming the cluster in the refusal was rejected, since it would tell strangers the id.

**Test.** `TestAnotherClusterPassesNoJudgmentOnAToken`.
