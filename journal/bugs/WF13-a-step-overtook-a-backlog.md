# WF13: a step overtook the start of its run's child

Found by an independent test of workflows. A signal to a child that had just been started failed with "there is no run".

**Cause.** The start waited behind its slot's backlog, and a step with a site in the same partition did not.

**Fix.** Behind a backlog, the step goes through the relay too. **Test.** `TestAStepStaysBehindItsSlotsBacklog`.
