# KN55: `cluster init` failed while its nodes were starting

Found by following the manual in a script.

**Cause.** Neither the command nor the node that it asked dialed a second time.

**Fix.** Each dials again for up to 10 s. The cost: a wrong address is reported that much later.

**Test.** `TestInitWaitsForNodesThatAreStarting`.
