# US5: jobs of different namespaces had the same ids, and payments were dropped

A tester who followed the manual found it. A bank took half of four regions' payouts for repeats.

**Cause.** The guide gave the id as the idempotency key, but that is only a partition's number and a route.

**Fix.** A job has a key, which is a digest of its namespace, its id and the time of its push. The time tells it from the jobs of
an earlier cluster. Ids stay as they are, since they are stored and ordered.

**Test.** `TestVectorsOfJobs`, and the same vectors in the other SDKs.
