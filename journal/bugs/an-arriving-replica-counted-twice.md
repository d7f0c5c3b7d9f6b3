# A drain took a full disk though another had room

A reading of the placement found it, and a test of the planner showed it. It was not run on real processes.

**Cause.** A replica that is on its way counts in full against its new node, whose free room has already shrunk by what has come. If no node then seemed to have room, a drain took the lightest, even a full one.

**Fix.** It first takes a node that has room if the arrivals are left out. A status does not say how much of a snapshot has come, so the sum itself stays too high until the move ends. A repair or the balancer can so wait for that long, or choose another node that has room.

**Test.** `TestADrainTakesNoFullDiskWhileAnArrivingReplicaHidesAnothersRoom`.
