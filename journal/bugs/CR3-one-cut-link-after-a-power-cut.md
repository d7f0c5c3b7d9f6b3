# CR3: one cut link stopped a cluster after a power cut

Found by an independent review of earlier fixes. A replica in doubt needs a report from every peer, and reports travel on Raft's links, which took no detour.

**Fix.** They take one while a replica with a peer on that node is unproven. The call back to a dialer takes one too.

**Test.** `TestOneCutLinkDoesNotStopAClusterAfterAPowerCut`.
