# KN48: a token that may only read saw the secret of a job's lease

**Found by** an independent review of security, by reading.

**How it showed.** The history of a run has each job that a step has popped, with its lease. Lists of jobs leave that out.

**Cause.** A history went to every reader as it is stored.

**Fix.** For a token that may not write, each such lease has the secret 0, which is never live. It keeps its form, so a replay works. That is done where a grant is known: in the partition for batched connections, and in the node for HTTP and thin links.
A lease that a program puts into a value of its own is not looked for.

**Test.** `TestAReaderSeesNoLeasesSecret`, over all three.
