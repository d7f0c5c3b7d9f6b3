# UP3: a short absence of a drained node's zone put two replicas into another

An independent test of the operator's tools found it.

**Cause.** A drained node was replaced at its first silence, and a group with a silent member waited for no better zone.

**Fix.** It waits until either node is lost, as it would without the drain.

**Test.** `TestADrainWaitsForItsWholeZoneAsAnyRepairWould`.

**Relatives.** The same test's leads named more ways for one zone to get most of a group. Each showed in the model of a cluster.

- A group that grew waited for no zone, since it was short of replicas, and since each replica that it had just chosen counted as
  unwell. It now waits: `TestGrowthWaitsForAZoneThatIsAway`. A recovery's heir gets its second copy at once even so:
  `TestAnHeirGetsASecondCopyWhileItsThirdZoneIsAway`.
- A group that shrank dropped a drained node before a crowded zone's: `TestFewerReplicasDuringADrainStayInThreeZones`.
- With five replicas, a drain counted only zones: `TestADrainThatLeavesMostOfFiveReplicasInOneZoneNeedsForce`. A raise to five
  now has the same check.
- A newcomer without a zone counted as a zone of its own: `TestANodeWithoutAZoneJoinsNoClusterThatIsSpreadOverZones`.
