# PB3, and three defaults that operators would meet

Found by trying bug reports about other systems, and by reading the code against what it relies on.

| what went wrong | fix | test |
|---|---|---|
| A space after a comma in `--join` was kept, so no later address matched (PB3). | `--join`, `--nodes` and `--leader-zones` are split as `--addr` is. A comment among the addresses is refused. | `TestListsAreSplitAtCommasAndSpaces` |
| Go allows 250 streams on an HTTP/2 connection. A put took 11 ms beside 249 waiting pops, and 28.6 s beside 250 (one run). | 600. Higher limits [broke bursts](nodes-in-format-13.md). | `TestHundredsOfWaitsDoNotFillAnHTTP2Connection` |
| A node with a stopped replica stayed ready, so a disruption budget let a second node go. | It turns unready after 30 s, while the group has a leader. | `TestANodeWhoseReplicaStaysStoppedIsUnreadyWhileItsGroupIsLed` |
| The default budget refuses to evict a crashing pod unless two are ready. | `unhealthyPodEvictionPolicy: AlwaysAllow`. | None. It was only read, and not run on Kubernetes. |

**Not enough.** "While the group has a leader" alone would take all three nodes out of the service if each had a different replica stopped, though every
partition had a majority. So the group must also have a node on which nothing is stopped. That node stays ready.
