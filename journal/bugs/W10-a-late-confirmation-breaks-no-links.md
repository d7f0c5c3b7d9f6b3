# W10: a node that confirmed a revocation late kept its links to one that had not heard

Found by `TestANodeThatMissesARevocationIsNoWayIntoTheOthers`, which failed once on a crowded machine.

**How it showed.** A token was revoked while one node was cut off from the directory. The token still worked through that node, for data that another node held.

**Cause.** The command asks every node whether it has heard of the revocation, and tells those that have to break their links, so that a node that has not heard must be admitted anew. It then asks the silent ones once more.
A node that answered only then was counted as having heard, but was never told to break its links.

**Fix.** Those nodes are told as well.

**Test.** `TestNodesThatConfirmARevocationLateBreakTheirLinksToo`.

**Cost.** A revocation that some node confirms late, while another stays silent, takes one more round of requests.
