# ST1: A Go worker with a backlog of calls that compute loses its leases again and again, and records none of their results

Found by a test of backlogs and overload from outside. A worker lost its leases, and recorded nothing.

**Cause.** Thousands of computing calls starved the renewals.

**Fix.** Code begins in batches, and neither code nor claims begin while goroutines wait long for a processor.

**Test.** `TestNoCodeBeginsAndNoRunIsClaimedWhileTheProcessorsAreBehind`.
