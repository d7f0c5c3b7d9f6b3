# FD1: idle connections stopped replicas

Found by [an independent test](descriptors-under-test.md) of the bound on descriptors.

**How it showed.** With 33 replicas, a limit of 512 files and 300 idle connections, replicas stopped 8 times.

**Cause.** Clients could take half of the descriptors, however many the replicas' logs and links needed.

**Fix.** Clients get half, less five for each replica. The idlest are closed before a replica starts. The lobby now counts connections, where it had charged each some memory for its descriptor.

**Tests.** `TestReplicasTakeTheirFilesFromIdleConnections`.
