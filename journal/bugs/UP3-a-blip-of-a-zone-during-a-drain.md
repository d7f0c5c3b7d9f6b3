# UP3: a short absence of a drained node's zone put two replicas into another

An independent test of the operator's tools found it.

**Cause.** A drained node was replaced at its first silence, and a group with a silent member waited for no better zone.

**Fix.** It waits until either node is lost, as it would without the drain. What is left: a group that grows from one replica still does not wait for a zone.

**Test.** `TestADrainWaitsForItsWholeZoneAsAnyRepairWould`.
