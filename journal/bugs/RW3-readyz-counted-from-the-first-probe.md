# RW3: `/readyz` counted its 30 seconds from the first probe

A reading of the code of readiness found it, and a test from outside showed it. A node whose replicas had been stopped for 45 s answered 200 five times.

**Cause.** Only a probe looked at the replicas, and it answered with what the probe before had found. For the same reason the first probe after a repair could fail.

**Fix.** The node looks every 2 s by itself, and a probe only reads the result. That costs one turn of each replica's loop in that time.

**Test.** `TestANodeWhoseReplicaStaysStoppedIsUnreadyWhileItsGroupIsLed` now sends no probe until the node has found out.
