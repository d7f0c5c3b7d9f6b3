# A second reading of slow calls, stops, parents under a limit, and pipes

Each change was read for a bad order of events, which was then forced. Every test below failed before its fix, but that of the braces, which was written after it.

## Found and fixed

| what happened | cause | fix | test |
|---|---|---|---|
| Under a limit of one, a run that had started its successor and then waited for a payment let the successor run beside it. Format 5 kept them apart. | One flag on the run made every wait for a child a reason to stand aside. | The child's row, and the scope, say whether the wait is for a rival. | `TestAParentKeepsItsRoomWhileItWaitsForOtherChildren` |
| Over a link of 200 ms, a stopped consumer returned with its job still leased. If the process then exits, that costs an attempt. Both SDKs. | The give-back had the 40 ms of an abandoned pop. The release that it replaced had a second. | It gets that second. | `TestAStoppedConsumerWaitsToGiveItsJobBackOverASlowLink`, `consumer-stop.test.ts` |
| `stream consume --limit 2` into a command that died after 4 s without reading skipped both records. | Any reader that took 3 s was thought to wait for the exit. | Only a process above the command is, which `/proc` tells. | "a reader that is slow to start and then dies skips no record" (a test until format 13) |
| With a codec, TypeScript's second payload under a signal's key was dropped. | It sent no digest. | It sends one. | `signal-keys.test.ts` |
| A trace lacked a short sleep's span on a starved machine. | The timer fired while the yield was on its way. What is recorded under a hold counted as seen. | A yield with old news leaves the last event unseen. | `TestAWaitThatEndsAsItsWorkerLetsGoIsTheNextHoldersToTrace` |
| A TypeScript handler that hung kept its job for five minutes, with a lease of 300 ms. | Every handler might block for that long. | It may for ten leases, which by default is the same for a job. | `TestATypeScriptProcessThatHangsAfterALongTurnLosesItsLeases`, unchanged |
| The error for the routes `{cy}` and `cy` advised braces. | A job's route is taken as given. | The error says so. Stripping the braces would move the routes of stored jobs. | `queue.txtar` |

The first test of the limit passed on the broken code, since it looked before the permit had moved. The changelog lacked three breaks: signals' keys, watches and `--ttl 0`.

## Tried on real processes, and sound

- A TypeScript worker with 10 and 12 runs on three partitions, each blocking for 3.6 s. The guess was that runs claimed during a block would be paused. Two leases ran out, and each call was made once.
- A stop during a call that blocks for 10 s: recorded, once.
- A frozen worker lost its run in 3.0 s. With a time-out of 2 s, an endless loop lost it in 4.5 s, and one of microtasks in 65 s.
- Another copy's workflow, on a busy key and with a permanent error, and its consumer, on this copy's client.
- Six lists of 1,100 items on three partitions; `kv get` of random bytes, of a byte order mark and of nothing; `--token=` in `/proc`.

## Left, from reading

- A call of over five minutes has its effect more than once with default options. Its late success is dropped, so it replaces nothing.
- A TypeScript step that blocks for longer than its time-out counts as a death and not as a failure, so its time-out does not grow.
- Each copy of the SDK has its own thread, which does not hear of the other's codec, or of its steps before their first await.
- Compensations wait for all runs below. So a failed A, under a full limit, waits for a canceled inner A that a child B has started. `stop-waiting` ends that.
- A wait in a parallel branch can still lose its span in the race above. A pop in a step can still give a dead lease at a replay.

## Older tests that these changes touched

| test | verdict |
|---|---|
| `TestConsumeStartsNoJobWhoseLeaseRanOutInItsCodec`; the job behind another's handler in `blocking-code.test.ts` | As strict. The lease is now kept in those cases, so each loses it by other means. The assertions are the same. |
| Four tests each in `steps_compensation_test.go` and `rollback-branch.test.ts`, `TestStoppedWorkerHasHandedOverItsRuns`, `TestStepThatIsInterruptedPassesOnItsTurnOnABusyKey`, `TestConsumeLeasesOnlyWhatItCanStartAndHandsBackAtTheEnd`, and the workers of chaos, `verify` and conformance | As strict. They set the stop's time to what it was. |
| `TestAMemberThatLosesItsLeaseStopsAndJoinsAgain` | As strict. The added way out opens only after the test's body. |
| `TestAGroupMemberCountsTheTimeOfASuspension`, `TestARunAllocatesLittle` | As strict: a new argument, and a plain node with the same bounds. |
| `kv.txtar`, `TestWhatIsStoredCannotSteerATerminal` | They expected the added byte, and now expect the exact value. |
| `TestObserverHearsEachStepOnceAsNews` | As strict. It still compares the whole list, with the new replays. |
| `workflow.txtar`, `TestRandomRuns`, the simulator's carts | As strict about what is read or lost. In the last two, a new payload under a used key now meets the refusal where it met "duplicate". |
| `TestATypeScriptMemberThatLeavesAfterALongTurnHoldsNoStream`, `TestATypeScriptMemberThatIsStoppedSavesItsPositionsThoughItsThreadCannotConnect` | Replaced in this reading. They caught a message to the thread which is no longer sent. They now hold up the thread's connect, with the same lease, patience and outcomes. |
