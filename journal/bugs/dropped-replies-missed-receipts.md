# The lab's dropped replies missed the receipts on a node's link

`DropReplies` loses the bytes of connections that carry calls. Relay batches had moved to the link between nodes, so the fault no longer made a batch apply without its sender knowing.

Dropping that link's bytes would cut Raft too, and then no batch would apply. Dropping one frame and going on is nothing that TCP does.
So the node has a hook before its receipts, like those before its disk and its sockets. The fault discards the receipt there, and after 600 ms, in which a silent connection
would be given up, has the sender try again. That takes the gateway's connection, whose replies are lost as before.

`TestABatchWhoseReceiptIsDroppedOnANodesLinkArrivesTwice` checks it.
