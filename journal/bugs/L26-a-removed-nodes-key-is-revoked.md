# L26: the certificate of a removed node kept all its rights

Found by an earlier review, as lead 26.

**How it showed.** After `keelson cluster remove`, that node's certificate could still write keys, make tokens and join.

**Cause.** Nothing tied a certificate to a node.

**Fix.** Each node reports a hash of its public key, and that is noted in the layout when it joins and whenever it changes, since a node that has to be removed may no longer answer. The removal moves the node's keys to a list of revoked ones.
A node that has that layout refuses such a key on every route, ends what its holder has open, and does not call it either. Only the comparison of layouts stays open, with no call back, so that the node learns that it is out.

Nodes may share a certificate, and must not be locked out. So a key that a remaining node has used is not revoked, one that a member turns out to use is good again, and no node refuses its own.

**Test.** `TestTheCertificateOfARemovedNodeGivesNoRights` first showed it. Beside it are `TestNoNodeCallsTheHolderOfARevokedKey` and `TestACertificateThatNodesShareOutlastsTheRemovalOfOne`. `TestAMachineThatWasRemovedFromASecureClusterJoinsAgain` has real processes.

**Cost.** A machine that was removed needs a new certificate to join again, which the fault tests now give it. The layout and a node's status have new fields, and the layout changes once whenever a node shows a new key.

**Relatives.** These were read from the code. A node that a recovery gives up keeps its key, since the two sides of a cut network must be able to call each other to find that there are two histories.
Nor is a key revoked that the controller never saw, or that is older than the node's last four. For those the remedy is still to replace the CA.
