# CO6: no client connected while the first name server was down

Found by an independent test of the core.

**Cause.** Each dialing had less time than the resolver gives a dead server, and canceled its lookup.

**Fix.** In Go, clients and nodes dial through one function. A dialing by name outlives its caller, and the address that it reaches is tried whenever a later lookup is slow. TypeScript and Python give the lookup time of its own. Longer time-outs were rejected: they would delay every failover.

**Test.** `TestANameIsReachedThoughEachLookupOutlastsItsCaller`.
