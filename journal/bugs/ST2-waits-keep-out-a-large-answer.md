# ST2: other clients' waits kept a large run from its worker

Found by an independent test of many waiting clients. With 30,000 followers on nodes of 512 MiB, a run with 7 MB of history took no step, and its worker lost its lease every three seconds.

**Cause.** Waiting reads filled the pool for clients' requests, and were always replaced. An answer that did not fit was refused for ever. A large request, a reply over HTTP and a Python worker's run could starve in the same way.

**Fix.** One large thing may overdraw the pool, unless its tenant has done so already. Batches of small calls may not.

**Tests.** `TestALargeAnswerPassesWhileWaitsFillThePool`, `TestOneLargeAnswerAtATimePassesAPoolFullOfWaits` and `TestOneLargeRequestAtATimePassesAPoolFullOfWaits`.
