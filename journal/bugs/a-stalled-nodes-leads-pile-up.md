# A stalled node's leads all go to one peer

This is open, and concerns only speed. Six machines ran `02c58898f` at 81,000 steps a second, and the audit passed.

One node's disk stalled for 12 s. All six of its leads went to a peer that had three, while the third node had none. That peer led all nine for over 130 s, short of cores, beside two at half load.
The median time to reserve went from 28 ms to between 150 and 240. The balancer made no move in that time. It wants a minute in which all is well, and a zone was down for 33 s of it.

**The cause.** `handOverAmong` takes the follower with the longest log. Both are level as a rule, and it then takes the first, which is the same node in every group.
A dead node's leads are shared, since `standsBefore` reverses the order in half of all groups.

`TestAStalledNodesLeadsGoToBothOfItsPeers` stalls the leader of six groups, and all six go to one node. Its twin kills the leader, and passes.

**A fix** would break the tie by `standsBefore`. It was found after consensus had been closed to changes for the release, and was not tried.

It would not help after a power cut of all nodes. There the first node to have applied its logs won nine elections of nine, and the backlog drained at the pace of that one. No test shows that.
