# Lead 30: the report of a recovery did not say that a refused write can come back

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** It was found by reading. The report warned only of requests with an unknown outcome.

**Cause.** The heir may be a deposed leader, whose last entries the lost majority had replaced. It applies them, since it cannot tell them from entries that were acknowledged.

**Fix.** The report says so. No rule can prevent it without dropping acknowledged writes.

**Test.** None, since only the text has changed.

**Cost.** None.

**Relatives.** For a step of a workflow, see [K16](K16-a-deposed-heir-applies-a-step-twice.md).
