# ZX4: the removal of a dead node waited for room in its zone

Found by an independent test of [the fix of NX5](NX5-a-full-disk-made-a-drain-double-a-zone.md), which had caused it. Groups kept two
replicas until `--replace-after`, though other zones had room.

**Cause.** Only a lost node's replicas counted as urgent.

**Fix.** Once a node that is being emptied has failed for 20 s, its replicas no longer wait for room. So a restart in a drain still
doubles no zone. Balancing spreads the group again when there is room.

**Test.** `TestADeadNodeThatIsEmptiedWaitsForNoRoomInItsZone`.
