# TC4: a burst of large puts jammed its gRPC connection

Found by an independent test of the clients and connectors.

**How it showed.** Of 50 puts of 1 MiB on one channel, none was stored at any try.

**Cause.** A call that waited for memory left its body unread. That took the connection's window from the calls that had memory.

**Fix.** No HTTP/2 call waits with an unread body. It is read into the annex first, where it takes a quarter as much, or else the call is refused. To refuse all at once would have failed bursts of small calls that used to pass.

**Tests.** `TestABurstThatPassesThePoolKeepsItsConnection`.
