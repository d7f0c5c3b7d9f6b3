# OO2: after a node had failed, an await gave the end of a later run

Found by a tester of the clients, on real processes, in both SDKs and the command line.

**How it showed.** An await without a uid had waited for 3 s when its node froze. Meanwhile its run ended, and another took the id. The await gave the end of that one.

**Cause.** The first query already waited for 30 s. The leader put the uid only into its own copy, so a copy that was sent again found the latest run.

**Fix.** Without a uid, an await first asks without a wait, and then waits with the uid of that answer. HTTP and gRPC share that code with the Go SDK.

**Test.** `TestAnAwaitThatIsSentAgainKeepsToItsRun`, and TypeScript's `asked-again.test.ts`. Two tests in `room_test.go` fill the room for waits with awaits that get no answers. Those now name a uid, so that they still wait from their first query on.

**Cost.** One more round trip for an await without a uid, unless its run has ended.

**Relatives.** An await that begins before any run has the id has no uid to keep to. It finds a run when that ends, or after up to 30 s. If its node fails before then and the id is used again, the first run that it finds is the later one.
To answer at a run's start would shorten that time and not remove it, since that answer can be lost too. The guide to run ids says so.
