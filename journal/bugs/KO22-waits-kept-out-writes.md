# KO22, ST 1: a client's waits kept out its own writes

Found by independent tests of overload, and of nodes.

**How it showed.** Once waiting reads filled the memory for clients, their connection was no longer read. Over HTTP/2, 600 waits took all of a connection's streams.

**Cause.** A wait keeps its room for 30 s, and is then replaced at once.

**Fix.** Waits get nine sixteenths of the pool, and 600 of a connection's 616 calls. Further ones are refused. Such a refusal is delayed, but keeps only its tag, or the refusals would fill the pool instead. The Go SDK then asks without a wait, so that those readers still hear of their records. That left out other readers, so a node now [looks first](TMM4-TMM5-surplus-waits-were-never-served.md). Claims are not counted, since the others may be waiting for their runs.
One tenant can now park a sixth to a quarter fewer reads. Three quarters of 600 calls would have refused programs that worked.
On a node of 512 MiB, the slowest put took 0.1 s beside 45,000 waits, whose surplus asked 32,000 times a second. Beside 200,000 it took 1.6 s.

**Tests.** `TestAClientsWaitsDoNotKeepOutItsWrites`, `TestWaitsLeaveAnHTTP2ConnectionRoomForAnotherCall` and `TestWaitsLeaveEachClientRoomToWrite`. The first no longer lasts a fixed time. The second now uses a real node, since only that knows which calls wait.
