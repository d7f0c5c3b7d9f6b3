# A vouch for all and a recovery broke off at a cut link

Suspected by an independent test of the runbooks, and then shown with whole nodes. Both commands failed each time that the node
which was asked could not dial a waiting node or an heir.

**Cause.** Their questions took detours, and their orders did not.

**Fix.** The orders take them too. An heir is told only once, by the way that the questions have found.

**Tests.** `TestAVouchForAllGoesAroundACutLink` and `TestARecoveryReachesItsHeirAroundACutLink`.
