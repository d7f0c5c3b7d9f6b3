# OT3: another node confirmed a revocation

Found by an independent test of operations. Calls between nodes named only an address, and whichever node it led to answered.

**Fix.** Confirmations, relinks, bequests, recalls, scrubs, measurements and the vouches that are passed on name their cluster and node, and any other refuses them.

**Test.** `TestNoNodeConfirmsARevocationForAnother`.
