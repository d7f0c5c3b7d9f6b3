# OO1: a pop said that no job was ready, while ten were

Found by a tester of the clients, on real processes, in both SDKs and the command line.

**How it showed.** `PopFrom` gave `ErrNoJob` if its answer came later than its lease, as after a pause of the client. So did `keelson queue pop --wait 500ms` if its connection broke and the repeat came after the wait.

**Cause.** The driver drops a job whose lease is lost, and took the empty list that was left for the partition's word. It also left it to the caller to make a repeated pop again, which the caller did only within its wait.

**Fix.** A pop says "empty" only after an answer that had no jobs and was not repeated. Otherwise it pops again, without a wait. HTTP and gRPC use the same code.
A lease that is shorter than a round trip would then turn a whole queue into dead letters. So a pop whose wait is over fails as `lease_lost` after two late answers.

**Test.** `TestAPopWhoseLeasesRunOutOnTheirWayDoesNotSayThatTheQueueIsEmpty`, `TestAPopThatWasAbandonedIsMadeAgainThoughItsWaitIsOver`, and TypeScript's `asked-again.test.ts`.

**Cost.** One more pop after a late or repeated one, and a new error. With too short a lease, one call uses up two attempts where it used one.

**Relatives.** Go's `Consume` looked at the lease before the payload codec ran, so a slow codec let a handler start on a job that was lost (lead 78). It now looks afterwards too, which `TestConsumeStartsNoJobWhoseLeaseRanOutInItsCodec` shows.
TypeScript already ran its payload codec first. It decodes the value after the look, without a pause, so that counts as the handler's time.
TypeScript's `pop` and `popFrom` threw at a payload that they could not decode, and the job stayed leased (lead 76). The error now has the `job`, which `mistakes.test.ts` releases.
