# TC5: a lone scan waited for its own memory

Found by an independent test of the clients and connectors.

**How it showed.** On an idle node of 512 MiB, a scan of 1 MB values in eight partitions got no page over HTTP or from Python.

**Cause.** The request held some replies, and stood in line for more than the pool has. Two such requests could also wait for each other.

**Fix.** A request that holds replies does not stand in line. One at a time may overdraw the pool until it is answered, by one reply at a time. That covers all lists and polls.

**Tests.** `TestTheSmallestNodeListsAndPollsLargeValues`.
