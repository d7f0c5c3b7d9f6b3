# OP3: with hundreds of partitions, the status and a vouch failed after a power cut

Found by an independent test of the runbooks. Both commands ran out of time with 640 partitions.

**Cause.** Each waiting group cost one call to every node, and each call one turn of every replica.

**Fix.** One call asks about all logs, and a replica answers for all in one pass over its inbox. A node of format 9 is still asked
about each. The calls now take detours too.

**Test.** `TestANodeIsAskedOnceAboutAllLogsUnlessItIsOfFormat9`.
