# A node's link outlived the history that it was dialed in

A node refuses links from a node of another history, but judges that only when it is dialed. A group's own connection ended with its replica, so each new replica and each new leader's
relays had to pass that check again. The shared link does not end. Two nodes whose histories parted later could go on exchanging messages and relay batches, even for two
different partitions with one id. Bulk whose own connection was refused fell back on the link too.

It was found by reading, and no wrong answer was seen. A node now ends the link when it learns that the peer's layout is of another history.
Ending it at each change of timeline would be simpler, but timelines also change in a healthy cluster, and each such change would cost every group an election.

`TestTheLinkToANodeEndsOnceItIsKnownToHaveAnotherHistory` failed before.
