# OX1: a drain doubled a zone if the drained node returned before its neighbour

Found by an independent test of the operator's tools. It got past the fix of UP3, and so did a removal.

**Cause.** Any unwell replica made a move urgent, but for one excused case.

**Fix.** Only a lost node, a stalled replica or a recovery does. The cost: the removal of a dead node waits while its zone's spare
node is silent too, until either is lost or both are removed.

**Test.** `TestANodeThatIsBeingEmptiedWaitsForItsZoneHoweverItIsItself`.
