# DV5: After a power cut, most members of a consumer group of over 128 end for good with `too_large`

Found by a test of consumer groups from outside. Members ended with `too_large` after an outage.

**Cause.** Their old names still had places.

**Fix.** In Go a former member keeps trying, and a new one tries for two leases.

**Test.** `TestAMemberWaitsForAPlaceThatADeadOneStillHas`.
