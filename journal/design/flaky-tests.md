# Tests that fail now and then

At `3933419`, `make test` failed at the first try from a fresh clone, and in all of ten runs with four suites side by side. Each failure was
treated as a bug in the product until it was shown to be something else. [bugs.md](../bugs/bugs.md#what-the-flaky-tests-were-hiding) has those that were.

    make stress                                              # 20 runs, 4 at a time, on 4 cores each
    make stress STRESS_RUNS=200 STRESS_CORES=1 STRESS_TESTS='./internal/backup -run Restore'

Each suite is held to its own cores, and gets a network namespace where that is permitted. The logs of failed runs are kept, and the summary counts each test's failures.

## The disk is what suites share

One fault test found a push `unavailable` after 8 s, during a split without faults. We first read the driver and the gateway for a way to lose a request, and found none.
Then we timed a sync beside the split. On two crowded cores, in nine runs, a sync took 10 to 17 ms on average, and the slowest request took 1.0 to 1.9 s.
A trace showed why: **the upper half waited for about 74 syncs in a row**. And this machine's syncs do take 100 ms for seconds on end, while Go links test programs.
The log of the original failure was gone, so that this was its cause is inferred. Slowing the syncs gives the same failure.

| added to every sync | the slowest request of a split, before | after |
|---|---|---|
| 50 ms | 4.9 s | 2.2 s |
| 100 ms | failed at 8 s | 3.5 s |
| 200 ms | failed at 8 s | failed at 8 s |

Each is one run. Most of those syncs were of files that nothing durable refers to yet: the tables of a flush before the manifest names them, a checkpoint, and the draft of the new
member's folder. Their order does not matter, so `durable.Batch` puts them off and then makes them side by side. The same takes a founding from 32 syncs in a row to 7.

| option | why not |
|---|---|
| Give the test's requests more time, or put its folders in memory | That would hide a pause which users with slow disks would meet. |
| Sync every flush's tables side by side | It may delay the log's own syncs, and we had no quiet machine to measure that on. Only a flush that a split waits for does it. |
| Let the new half serve before its folder is durable | Its votes and its log must survive a power cut. |

That left about 30 syncs in a row, and the same test failed again. [A new design](splits.md#the-pause-counted-in-syncs) leaves four.

Other failures came from the same place: a time-out of the product that covered many syncs. To look for more, we ran the packages that use a real disk against a copy of
Pebble that sleeps 100 ms in every sync.

## A machine that is suspended

In one run the checker found two live leases on one job. By the wall clock that run took 35.9 s, and by the monotonic clock 30.9 s: the virtual machine had been suspended.
A new leader rightly counted the five seconds toward the leases, and the record, which used the monotonic clock, did not. It now takes the later of the two clocks.
The benchmark's TypeScript worker mixed the two clocks as well, which we infer was why its audit once found timers early by 10 to 19 ms.
The record of `make verify` [counts suspensions too](verify.md#the-second-round-of-promises).

## Mistakes of the tests themselves

| test | cause |
|---|---|
| `TestAHandshakeHasABound` | Its server closed with the body unread, so the client saw a reset. |
| `TestScripts`, the script `workflow` | Its loop ended at any step that waits, and a step in another partition does so for a moment. |
| the tutorial | `cluster wait` told its progress on standard output. It now uses standard error, as `backup` does. |
| `TestAStaleReadAfterAStepAsksTheLeaderOnce`, `TestAStaleReadThatGoesToTheLeaderFindsTheNewHalf` | They counted attempts, also those from before the partition's first entry. |
| `TestANodeThatMissesARevocationIsNoWayIntoTheOthers` | The node that was to miss the news had heard it. We infer a gossip call that was under way when its new connections were stopped, and now end those calls too. |
| `TestTypeScriptsOwnTests` | All tests of one suite stood still for 9 s, and one ran out of time to connect. We infer that the test of many requests held their event loop, and now run it alone. |
| the simulator's seeds 75 and 118, once the runs were at their full rate again | Users stop starting runs when limits hold back 80, but did not count starts that were on their way. After an outage over 300 arrived together, and needed more than two minutes under their limit. The first remedy took such bursts out of the workload; see the review below. |

## A review of the tests that were changed

Someone who had written none of the changes compared each test, checker and harness with its text at `3933419`. These had become looser:

| change | what was lost | now |
|---|---|---|
| The simulator's users counted starts on their way toward a limit's backlog | bursts of hundreds of runs after an outage | The workload is as before. A backlog over 80 must fall by 80 in each two minutes. `TestABurstOfRunsUnderALimitIsWorkedOff` fails without that wait, on a cluster with no faults. |
| `db02658` lowered a waiting worker's chance to yield from 0.3 to 0.2 | some yields; all else that it dropped was back | 0.3 |
| The simulator accounts for dead letters, in place of demanding none | anything in their queue that is not listed | Its count must equal the list. |
| A mismatch blocks a run, and no longer pauses it | The chaos test would not see a history that is wrong only once. | Any blocked run breaks a promise. |
| `verify` resumed every paused run | the same, and a run that is wrongly blamed for crashes | It records each paused or blocked run, and the check judges them. |
| `TestAPartitionIsRecoveredAtEachStageOfASplit` got a new client for each request, when the SDK changed | a client that lives through the recovery | one client |
| `TestALoneNodeGrowsFromANewAddress` keeps its witness | a move to another machine, which now waits for `cluster vouch` | `TestALoneNodeGrowsFromAnotherMachine` |

| change | verdict |
|---|---|
| `readWatch`; `TestAHandshakeHasABound`; the script `workflow`; `TestRandomRuns`; `TestVersionKeepsEachRunOnItsOwnPath`; `TestAStepThatKillsItsPartitionFailsInItsRun`; the chaos test's deploys and lingering calls; the waits of `verify`, which still ends with the whole cluster at rest | stricter |
| Parallel arms do not yield in the simulator | as strict: its older arms never wait, so they never did |
| The number of seeds depends on the cores | as strict: it did so before `db02658` too |
| `history.At`, and the TypeScript worker's clock | as strict: they differ only where the old reading was behind the wall clock, or ahead of it in the worker. There its bound is good to 1 ms. |
| `ErrRunEnded` is ignored by the benchmark and the backup trial | as strict: a late signal was no error before, and the audit still judges which should have won |
| `moat.deafen`; the warm-up of two stale reads; the TypeScript test that runs alone; leases of an hour; `nodetest.AddNode` | as strict: only the set-up differs |
| `TestOneEntrysRepliesAreBounded`; the test of a fork's cancel; the removed tests of a run that is too large, of a lone node's old folder, and of version markers | The behaviour changed on purpose, and tests of the new behaviour ask at least as much. |

With the simulator's workload restored, seed 43 failed. A terminate had set aside a signal, which the checker did not yet know that it may. Once taught, the checker found a bug there: a signal
was set aside under the name of its wait. The SDKs give both the same name, but with another worker the dead letter had the wrong one, and a repeat of the lost signal was called a duplicate.
The wait's event now keeps the signal's name if it differs (`TestASignalIsSetAsideUnderItsOwnNameAndNotThatOfItsWait`).

The review also planted 29 bugs, one at a time, in what had never been seen to fail without its fix.

| subject | planted | caught by |
|---|---|---|
| Workers that are too old, or do not match | 3 | `TestAWorkerThatIsTooOldNeverGetsTheRun`, `TestABlockedRunIsOfferedOnceToEachWorker` |
| Programming errors that wait for a deploy | 5 | `TestAMistakeThatADeployCanMendIsNotRecorded`, the story `mistakes` |
| Signals that vanish, and dead letters | 7 | `undelivered_test.go` in the view of workflows |
| A signal that does not decode | 2 | `TestASignalThatDoesNotDecodeLeavesTheDeadlineAsItWas`, the story `bad-signals` |
| Run ids that are taken | 2 | `TestIDPolicies`, `TestEachStartOfAChildGetsItsOwnAnswer` |
| Failures matched by text, and a second struct of options | 3 | the story `mistakes`, `TestASecondStructOfOptionsIsRefused`, and the new `TestAFailureMatchesNoErrorThatMerelyHasItsText` |
| Trickling requests, and JSON readers | 4 | `meter_test.go`, `TestRequestsThatNeverEndWaitForMemoryAndALighterOneDoesNot`, `TestReadersOfALongStreamTakeTurnsAtTheBudget` |
| A split's syncs | 3 | `TestASplitWaitsForFewSyncsHoweverManyTablesThereAre`, and the new `TestTheFlushOfAForkWritesAllItsTablesBeforeItSyncsOne` |

Two others were not caught by the tests that we ran. One sets `encodedCopies`, the lobby's estimate of what encoding a reply takes, to zero, which
`TestAReplyIsCountedWithTheCopiesThatEncodingItTakes` now catches. The other removes the pause of a run
that is too large to claim, which we found no request to reach any more.

## Found by reading

`TestAfterARecoveryThatLosesWritesNothingWaitsForEver` twice waited in vain for its runs to end, on a very busy machine, and once more with slow syncs. About 90 reruns
showed nothing. Reading the code showed [a step that could stay out for ever](../bugs/bugs.md#a-step-stayed-out-for-ever-after-a-recovery). Those three logs do not name the runs that were left, so that
this was their cause is inferred. The test now prints them, with their histories. With slow syncs it can also run out of time honestly, since a step that loses on a busy key is put off for up to 30 s.

## Still sensitive to a starved machine

Each of these failed once on a crowded machine, and neither log was kept.

- `TestWorkersShareOutPartitionsAndTheLastTakesAll` must end before a worker could come by all 64 partitions, so it allows 40 s for 550 runs and more, one after the other. Four copies on one core took 4 to 9 s.
  With fault tests on that core as well they took 10 s and more, and 2 of 24 ran out of time, at their runs 839 and 1,002, with no lease lost.
- One of the two tests of a lease that is opened ahead of a split. Each passed 20 of 20 on that same core. `TestALeaseThatIsOpenedAheadOfASplitKeepsTheRunsOfBothHalves` does fail if its process
  is stopped for 4 s, since a lease of 3 s then rightly ends. That such a pause was the cause is only a guess.

## Two more from `make stress`

Both were tests that took it for granted that a worker keeps its lease. In both the cause is inferred from the code, since the failed runs logged nothing of leases.

- **`TestALeaseIsRenewedInBothHalvesOfASplit`** waited for an idle lease to be renewed in the new half. A lease without runs may lapse or be given up instead, which harms nobody.
  The lease now holds a run, and if it is lost before the split, its successor gets a split too.
- **The story `changing-code`** expected a blocked run to take the new path. If its first worker loses its lease, the run is unsettled, and must keep to the old one. A run's description now says
  so, and `TestABlockedRunTakesTheNewPathOfTheCodeThatMendsIt` demands the new path of a run that is settled.

A second reader found both replacements, and five other late changes, looser than they had to be, and each was tightened as it asked. The two tests above now try again only if a lease was seen to
stall or to change. A backlog in the simulator has one deadline in proportion to its size. A signal may be set aside in `TestRandomRuns` only by a terminate, a refused resume must find its run no longer
paused, `verify` unquotes only what has to be quoted, and a test of costly clients that had been replaced is back.

## Two from the next 20 runs

- **A backup failed just after a restart**, since the node had no replica of the newest partition. A parent that restarts repeats its last fork, and that stopped the new half for a moment even if it was
  already serving. It is now left alone. This cause is inferred from the code. `TestARepeatedForkLeavesTheNewHalfRunning` forces the order.
- **The kernel killed a simulated seed** that had grown to 5.9 GB, with eight of them on a machine of 32 GB. Seeds collect their garbage seldom, for speed, and now also have a soft limit of 2 GiB.

## Four from the round after that

- **`TestALeaseIsRenewedInBothHalvesOfASplit`** took the sight of a second lease for the end of the first. But a worker opens one as soon as it hears of the new half. It now goes on waiting, unless renewals have stalled.
- **`TestWorkersShareOutPartitionsAndTheLastTakesAll`** ran out of its 40 s beside the whole suite, at a time when another test's node took over two seconds to be founded. And in 2 of 20 runs,
  **`TestItLeavesANodeThatAnswersNothingWithoutTryingItAgain`** saw a client come back to the silent node, as it must if the partition stalls and the others answer nothing either. We infer that both waited
  for the shared disk. Neither is about disks, so their nodes now have disks in memory, as do those of `TestItLeavesANodeThatAnswersNothingButOverload`. Their limits and assertions are the same. The first fails in just that way if each sync takes 30 ms.
  It has since gone back to real disks. A trace showed that each of its runs takes two syncs, one for the start with its claim and one for the end, which is the least that there can be. So it was the test that was wrong:
  550 runs and more, one after the other, cannot fit into 40 s. It now looks at the 64 partitions side by side, with the same limit and assertions, and passes with 200 ms added to each sync.
  It still fails if workers do not offer themselves to short-handed partitions, or never leave one.
  The other two are back on real disks as well. Each passed 30 runs with 30 ms added to every sync, and 30 with 100 ms.
- **TypeScript's "gives up an attempt at its time-out"** once saw three attempts where two are allowed, and took 7 s. We infer a lost lease, whose attempt is not recorded. It still demands exactly two, of the first of three runs in which no lease is lost.

## And one more

**The tutorial** once lost all three nodes when it killed the first. From the error, `keelson dev` was still waiting for that node to answer its founding, and gave up on the whole cluster. It now goes on if a replica
already takes part in its group. `TestTheOtherNodesOutliveOneThatIsKilledBeforeTheStartIsOver` forces that order.

## Leases in a split, and stalls that we injected

`TestALeaseIsRenewedInOneHalfWhileTheOtherIsSilent` failed once in TypeScript, and its log was not kept. We guessed at a stall. So we ran it, and its relatives, several at a time on two cores,
and once in each run stopped the worker, the node or all processes for 0.5 to 5 s. We found two causes, and both were in the tests. Which of them was behind the first failure cannot be told.

- **A stall of about two seconds rightly ends a lease**, and each of these tests then waited for ever or counted a run twice.
- **The run could lie in the silent half.** That half rightly takes it away after three seconds, and a split lease ends with its last run, unless a claim of it is still waiting. Claims end twice a minute,
  so now and then the lease was given up just before the third renewal that the test wanted. This needs no stall. Our first 95 runs beside CPU hogs all passed, because a test that runs alone
  always has the same namespace, which puts the run in the old half. With random namespaces 1 of 76 runs failed.

| test | runs with a stall that failed, before | after |
|---|---|---|
| `TestALeaseIsRenewedInOneHalfWhileTheOtherIsSilent` | 36 of 71, in TypeScript | 0 of 97, in both SDKs |
| `TestALeaseIsRenewedInBothHalvesOfASplit` | 12 of 43 | 0 of 97 |
| `TestALeaseThatIsOpenedAheadOfASplitKeepsTheRunsOfBothHalves` | 15 of 29 | 0 of 67 |
| `TestALeaseIsNeverCalledSpareInTheNewHalf` | 8 of 22 | 0 of 67 |

The first two keep their real leases, since how soon a worker renews is their subject. They choose the run's half, and demand five renewals there and that the run is never begun again. Meanwhile another client
in the worker's process writes all the time. Only if the lease is lost and one of those writes took over half a second does the test begin again, five times at most. With the renewals of either SDK broken, they fail at once.

The other two are about where renewals go, so their proxy turns each lease into one of an hour. The third then cannot rely on a lease running out. It demands instead that both leases hold runs of both halves, and that
each half grants a renewal of each at least every three seconds, by a clock that moves only while both halves commit. At first it asked only that renewals go on. A review found that looser than the old test,
since it passed a worker that renews a lease which is ahead of a split only every four seconds.

If a shell exits while a process that it has started is stopped, that process may get SIGHUP. It cost us three runs, so inject stalls from the foreground.

## A round of `make stress` during the work on speed

18 runs at `860e1b1` found four causes, besides two pages of the docs that were out of date.

| test | runs | cause | change |
|---|---|---|---|
| `TestANamespaceNeitherSeesNorChangesAnother` | 13 | The product. A list of leased jobs worked out each lease's end from two clocks that are rounded apart, so it wavered by a millisecond. | The list shows the job's time on the agenda, and an extension moves that. `TestTheListedEndOfALeaseMovesOnlyWhenItIsExtended` fails without it. |
| `TestAClusterGrowsFromOneNodeToNineAndShrinksToThreeUnderBookings` | 2 | The benchmark's new comparison of replicas kept asking one node, which had been removed. | It asks the node that its client is connected to at the moment. |
| `TestObserverHearsEachStepOnceAsNews` | 1 | The test read the worker's events as soon as it had the run's result, and the last was still on its way. | It waits for that event. |
| TypeScript's "is told of a failed swap in a commit…" | 1 | The step ran twice in a test that took 13 s. A stall does that, by ending the lease. With the worker or the nodes stopped for 4 s at a time, 26 of 506 runs made a second attempt, each after a warning of a lost lease. With stops of 0.8 s, none of 1,702 did. | It reads the warnings, and starts another run, twice at most, only if the lease was lost. Even then it allows only one more attempt for each lease. |

## A review of the changed tests

We planted bugs to see whether each test that was changed during the work on speed still catches what it did. Three had become looser, and are mended: the test of a lease that is ahead of a split (above),
two tests of undelivered signals, which no longer had a run end right after a wait, and the check in `verify`, which took `in_doubt` for an answer even where nobody had terminated the run.

`TestAGroupSharesItsStreamsAndHandsThemOverWithoutRepeats` failed once at a load average of over 100, with a member still in its group after it had stopped. A member then tried to leave for only a second.
The test passed 150 runs without stalls, and failed in the same way when we stopped its process for 1.1 s again and again: the leave had timed out. A member now goes on trying after its call has returned, in both SDKs,
since a slow moment would also keep a user's streams from the other members for a whole lease. The test waits for the same final state, and `TestAMemberThatStopsWhileTheClusterIsDownLeavesOnceItIsBack` fails without the change.

## The next round, at `bf98464`

- **`TestLeavingGivesBackWhatWasOnlyPrepared`** failed once in 20 runs. It measures the whole process's memory, and needs a heap without holes, as a starting node has. We infer that a new test before it, which
  uses over a gigabyte, left one. It now runs in a process of its own, with the same limit.
- **Simulator seed 169** ended with a watch that was refused as truncated. A burst of runs stood behind a concurrency limit of 8, and took nine minutes to get through it, which the test allows. The audit then read a key's
  changes from the first on, and the default window of ten minutes had rightly dropped them. The simulated cluster now keeps changes for 50 minutes, so the audit still sees every one.
- **`TestAStepThatKillsItsPartitionFailsInItsRun`** failed once, when a node said that it had rebooted, which nothing in the test does. Its witness must have vanished. The lab named a witness's folder in shared memory
  after the node's address, and two suites with networks of their own can draw the same port. We infer that one removed the other's. The name now has the test's process id.

Two more failed once each on a machine with a load average of nearly 500, and in no run of `make stress`:

- **The story `queues`** counted one job as leased right after its consumer had stopped. A consumer that is told to stop waits only a second for the answer to its last ack, so the count could overtake that.
  The story now waits for the same counts.
- **`TestConsumeExtendsLeasesAndTellsAHandlerThatHasLostOne`** lost a lease of 4 s, in a run that took 46 s. We infer a stall of over 2.7 s, which rightly ends such a lease. The test is unchanged.

**`TestANodeThatHasNotHeardAsksAndOneThatCannotIsReported`** failed once in the first minute of a whole `make test`, when the disk is busiest: a node that was reachable did not confirm a revocation. It passed 96 runs by itself.
A node had two seconds to sync the layout and answer, and we infer that it took longer. An operator with slow disks would be told the same, so such a node is now asked once more, with four seconds. The test is unchanged, and
`TestANodeThatIsSlowToConfirmARevocationIsAskedAgain` fails without the change.

A second reader found four of these last changes looser than the tests that they replaced, and each was tightened as proposed: the watch window was a day, which is more than a wrong clock's error; the group's test and the
story no longer showed that a consumer waits for its last report; and a test of postponed steps no longer went through the code that uses the bound.

## The round at `0103aaa`

Three tests failed once each under `make stress`. In all three the test was wrong, and the system is unchanged.

- **`TestABusyHeapIsNotGivenBackBetweenCycles`** found 102 MiB kept of 256. It also counted what the runtime gives back *during* the cycles, which `collect` does not prevent, and which is up to the scheduler.
  In 32 runs, the cycles lost up to 105 MiB, and the time after them at most 2 MiB. We infer that the failed run lost more during its cycles. The test now allows a loss of only 16 MiB after the last cycle, and keeps its floor of 128 MiB.
  If the cycles leave less than 144 MiB, it makes the burst again, and fails if that happens ten times. With the lower goal taken out of `collect`, it failed 10 runs of 10.
- **`TestWhoIsLetInAsWhatAndWhatTheOthersAreTold`** compares the error of a request with that of an upgrade. For an expired certificate both name the current time, and a second had ended between them.
  That time is now left out of the comparison, and the test passes with a pause of a second between the two.
- **`TestANodeThatMissesARevocationIsNoWayIntoTheOthers`** failed while it was setting up, before any fault. It used a new token on a node that had just joined, and the node could not read the directory within its second.
  The answer was `unavailable, not applied`, which is right. With that second cut to a microsecond, this test and `TestARemovedNodeThatHasNotHeardIsNoWayIntoTheOthers` failed in the same way in 5 runs of 6.
  Both now wait until the node accepts the token, and then passed 6 of 6. All that follows is unchanged. `TestANodeThatHasNotHeardAsksAndOneThatCannotIsReported` still requires that a new token works at the first try.

Two tests each failed once on a slow machine, once the audit excused only the steps that a killed worker took with it: nobody had reported one booking's `charge`. The Go worker records a run's last call and its end
in one command, and a run that has ended is never replayed, so only that worker can report the call. We first guessed one cause for both, and there were two. Nothing was lost or repeated, and the audit is unchanged.

- **`TestEveryKindOfFault/processes`** failed around a leader's death, when commits took seconds. A worker stopped waiting for the answer to that command when its lease ended, and the command could be applied all the same.
  `TestLastCallIsObservedThoughTheLeaseEndsBeforeItsAnswer` forces that order, with an answer that is late and with one that is lost, and failed five runs of five. We infer that this was the cause, since the workers' logs
  were gone. The worker now waits for that one answer for up to a minute after the lease has ended. The TypeScript worker sends a run's end only after it has reported the last step, so it had no such gap.
- **`TestBookingsThatWereBackedUpUnderLoadFinishInANewClusterWithNoStepLostOrAppliedTwice`** has no lost lease in its log. It took the workers' reports as soon as it had read the last run's end, which can be before
  the worker has its answer. With the report of each charge delayed by 300 ms, it fails in the same way. It now stops the workers first, as the benchmark does, and passes with that delay.

## Not yet explained, at `9d394bd`

20 runs of `make stress` ended, and 17 passed. One failure was the test of a missed revocation, which is mended above. The other two are open, so 20 runs in a row have not yet been seen to pass.

- **`TestADirectoryWhoseOnlyNodeIsGoneIsMadeAnewOnAnother`** was told that no node which answers has partition 1. Either the drain had put the directory and the partition on one node, which the test does not check, or the
  partition's node was too slow to answer. Just before, the starved first node had taken detours to both others, though no link was cut. A direct ping gets as little as 100 ms, which is probably too short.
- **The kernel killed the simulator's tests** on a machine with 32 GiB that ran two suites. Each suite's simulator held about 7 GiB in its first process, and the replica's tests 4 GiB. We have not looked at why.

## Lost replies on a slow machine

**`TestLostRepliesCauseNoDoubleEffect`** once used up its four minutes at `0103aaa`, and said that partition 1 had no leader, while the nodes logged nothing. We suspected a deadlock in the scrub, the detours or the
local links, which were new. The mistake was the test's. Its fault drops pings and greetings as well as replies, so the client hangs up after 0.6 to 0.8 s, and cannot connect again until the fault ends. The test
ended the fault only once an add had applied, so it waited for ever if none had got through by then. The message came from the question that it happened to be asking when its time ran out.

With 32 copies on two cores, 13 of 320 runs got stuck. In each, the leader still led and answered reads, and imposing the fault had taken 0.56 to 2.1 s. A run also gets stuck if the leader is slow to greet the client,
which then connects to a follower. The first failure left no such details, so we infer that it was one of these two.

If no add has applied after three seconds, the test now ends the fault, checks those adds as it would any others, and begins again with another key. It passes only after a round in which the leader was killed with an add
applied and unanswered. Under the same crowding it passed 384 of 384 runs, of which 45 needed a second round. With the lookup of stored replies taken out of the product, it failed three times of three.

## A test that can destroy two disks of three

**`TestEveryKindOfFault/files`** hung once at `c60f893`, while the mutants ran beside the tests. It rewinds the leader's disk at 2 s and wipes a follower's at 8 s, by the clock. Here the rewind ended late, and the wipe followed
within about two seconds, while the third replica was still behind. So both disks that had some acknowledged entries were gone. The cluster did as it should: it said that writes were lost, and waited. The benchmark should not destroy a second
disk before the first has been repaired, and its audit should give up on a partition that does not answer.

A fault that destroys a disk now waits until the targets of earlier ones have caught up, and fails the run if they do not. It then lasts as long as it would have. **`TestEveryKindOfFault/restarts`** already waited for each node,
but its ten seconds of load could end before the second node's turn. In both, a fault that comes too late is now still carried out, and the run is still audited. A run that passes so has not shown what it should,
so the test plays it again with twice the length of load, up to 80 s. It passes only with a run in which every fault met the load, and any failed audit fails it. The audit still waits a quarter of an hour for a partition that does not answer.

## A log line after the test's end

With fifteen copies on three cores, `TestANodeThatMissesARevocationIsNoWayIntoTheOthers` showed [a real hole](../bugs/W1-a-closed-link-still-brought-calls.md) in 1 run of 120. With that mended, 2 of 480 passed and then panicked:
net/http logged a broken handshake after the node had closed and the test had ended. Any test with TLS could meet that, so `nodetest` now drops what comes so late.

## A trace with one death too many

**`TestATraceFollowsARunPastItsWorkersDeath`** failed on a starved core, with a second `run flow` span and no `wait nap`, and then panicked on the empty list. We take the mistake to be the test's. It expects the spans of a worker
that dies exactly once, but a starved worker also loses its lease, which for its runs is another death. Before the first step nothing has stored the run's span, so the next holder makes one. And the span of a wait that ends while the run is held
is its holder's to make, so it is lost with that holder, as [the guide](../../docs/monitoring.md) says. To have each span exactly once, the log and the exporter would have to commit together.

Freezing the victim for 6 s before its first step gave the second span. The missing wait is explained from the code alone: freezing it during the nap did not lose that span. Up to 200 busy loops on the same core brought about neither.

If the victim's log says that it has lost its lease on the run's partition, the test now plays another round. It passes only with a round that has exactly the expected spans, and no longer panics after a mismatch.

## A review of the benchmark's replay

A second reader judged whether `TestEveryKindOfFault/files` and `/restarts` are as strict as before, now that a run whose faults outlast the load is played again. **They are, but for one bound that was never stated.**

- The faults wait for events: a disk is destroyed only after the last has been repaired, and a node is restarted only after the last has caught up. The load still ends by the clock, which is why there is a replay.
- The replay cannot hide a broken promise. It happens only after a run that has passed its audit, and a late run used to end without any audit. The run that counts must have had every fault under load.
- A node that does not catch up still fails the test, after the same two minutes.
- What is lost is that the last node's turn had to begin within 10 s. That is now 80 s, so this test would not notice a restart that has become ten times as slow. The old bound was the cause of the false failures,
  and measured the machine as much as the product. Each replay is logged.

Both passed one run on three cores, with no replay, and the two restarted nodes caught up in 0.52 and 0.66 s.

| other change | verdict |
|---|---|
| `TestStories/group` | as strict: the answers have one more field, and are still compared whole |
| The tests of a blackout | stricter: waits for events replace sleeps, and a skip has become a new set-up that fails at the tenth try |
| `renumbered_test.go`, `revoked_recovery_test.go` | as strict: only the set-up differs |
| `nodetest` drops late log lines | as strict: only those that come after the test's end |

## A wait for a state that lasts 100 ms

**`late-pop.test.ts`** hung in a whole `make test`, and kept polling. It polled until a job was leased, and the lease lasts 100 ms, so we infer that it missed that moment. It now waits until the answer with the job is being held back, which lasts.
A round in which the client is answered before its rival has the job shows nothing, and is played again. The assertion is the same.
With the check of leases taken out of the SDK, its three cases fail.

In the same run **`stuck-code.test.ts`** passed its limit of 20 s. The TypeScript tests had grown to 27 files, which all began at once on one cluster, while the disk was busiest: entries took up to 4.8 s, and
trivial tests 20 s. The files now run four at a time. That test's limit only ends a hang, since it skips the clock, and is now two minutes. No other limit has changed.

## A review of the last changed tests

A second reader judged these. The two TypeScript files passed three runs, the simulator's tests one, and the three mutants named here were caught.

| change | verdict |
|---|---|
| `late-pop.test.ts` | as strict: it ends only after a round in which the answer was held until the rival had the job, and that round has the old assertion. The rounds are not bounded |
| `stuck-code.test.ts` | the assertions are the same. Its limit rose from 20 to 120 s, so it would no longer notice a watch that is some tens of seconds late in real time |
| `TestTypeScriptsOwnTests` | every file still runs, with the same assertions. The cluster has less load at once, and a failure hides the files that come after it |
| `heavy_test.go` | as strict: the seeds and counts are the same, and each condition still loads the large value, and now also checks its version |
| `retention_test.go` | as strict: it still requires that log time trails, which it did by 6.1 s, and it still catches `retention-counts-on-log-time` |
| `old-voters-have-no-say` | the same edits, caught 5 times of 5 by two leaders in one term |
| `fork-copies-a-later-state` | the same edit, caught by an index past the end of the test's history, which is a panic and not a worded check |

With the last two, the suite still catches the bugs. But nothing shows any more that the simulator's random seeds would, as it did at `83aab9c`.
So both are now hunted by stories of the simulator, with all of its checks. `TestKillsAtAForkLeaveBothHalvesToAMajority` catches the second by a record at a used offset.
`TestAGroupThatLeavesItsOnlyVoterBreaksNoPromise` is new, and catches the first in four seeds of six, by two leaders in one term. The tests in `replica` are still there.

## A planted bug that the seeds no longer catch

`roll-of-the-old-table` survived the first 195 seeds once members could be [readmitted](../bugs/K14-a-leader-readmits-a-rebooted-member.md), which may be why. It is now hunted by `TestOldDiskWhosePeersHaveAllLeft`, and two more tests in `replica` catch it.
It has since got [a story in the simulator](review-of-changed-tests.md).

## A clock that was skipped by a timer

**`stuck-code.test.ts`** has its limit of 20 s again. Two minutes had made it weaker: a run is blocked after 30 s even if no time is skipped, and the test skipped 16 s every 1.1 s without end, so its limit was all that bounded the worker's patience.
It was slow on a slow disk because the skips went on while requests were under way. By reading, each is over the 10 s that a client's clock may jump, so the next command is first refused and then sent again, and the lease is overdue.

It now skips 16 s after each look that the worker takes at the stuck run, which makes two skips in all, and fails at once if the third look does not block the run. On three idle cores it takes 1.0 s, where it took 2.9 s. With a patience of 40 s in the SDK it fails, and the old test passed.

## A link between two leaders, with only one

At a load of 500 on 32 cores, `TestEveryKindOfFault` failed once because one node led both partitions half a second in, so that its first fault had no target. That the first elections had gone so is inferred. A benchmark with such a fault now waits for two leaders before its load begins. A later election could still have the fault miss.

The mutant `readmitted-on-a-leaders-word` kept `TestADeposedLeaderReadmitsNobody` busy for over nine minutes, with a storm of messages. The story now bounds those, at five times what it needs.
That bound alone then caught the mutant in seven seeds of eight, and none named the lost write. So the story also demands that the deposed leader
commits nothing new. All eight now fail there, within a second each.
Why the mutant now storms, and whether the story still shows its lost write, was not looked into.

A slow dial of `TestALoneVoterThatWasFrozenGoesOnWhereNothingHasReplacedIt` counted as a leak if that test ended last. It now ends with the test.

## An allocation budget with no room left

The fixes had used up the margin of `TestARunAllocatesLittle`. It measured about 13,750 bytes of its 14,000, and up to 13,968 on three cores beside 18 busy loops,
probably from renewals and pings, which go by the clock. It was not seen to fail. An attempt's struct is now one size class smaller.
The limits are the same. To take a count again when it was over the limit was tried, and taken back as weaker.

Under the race detector, the case "sleeps" of `TestAFullHistoryBlocksItsRunUntilACancelOrNewCode` takes 43 s of its 120 on three cores. Its profile
shows no hot spot, only 20,000 steps. It is unchanged, so a machine that is three times slower would fail it.

## A stopping consumer's last ack

**`TestAStopLetsWorkFinishForATimeAndCostsNoAttempt`** failed once in a whole run at `97224e6b`: a Go consumer that was stopping gave up its ack after a second. The lone node's log
showed syncs of up to 240 ms a moment before, and since KN6's fix each of its entries takes two. So we infer that the ack waited behind another entry for four of them. A change of leader
would do the same to a user, whose finished job would run again. Go and TypeScript now wait three seconds, as Python did. The test is unchanged, and
`TestAStoppedConsumersAckOutlastsAStallOfOverASecond` fails every time without the fix.

The next whole run, at `800b5fe2`, failed in another case of that test: a Python worker lost its lease during a call of 2.5 s, while the node reported slow syncs. **The cause is not proven.**
With six copies on each pair of cores, no copy failed in either this build or `c0b31c01`: 46 and 43 of 48 passed, and the rest had not ended after 80 s. Beside six writers that kept the disk full of
syncs, no copy of either build ended within 70 s. Both failures came in the suite's first minute, when the trials and the conformance suite started their processes together, and a lone node's
two syncs for each entry may make a stall of the disk count double. So the conformance suite now begins after the first packages. No test changed, and nothing shows yet that this is enough.

## Seven near partitions, and not eight

**`TestAWorkerAmongManyPartitionsBeginsWithNearOnes`** failed once in a whole run at `9334853c`. It waited for eight near partitions. Since a worker makes do with two in its first second, its tour's first visit
takes one of the eight places, so only seven are sure to be near. In 20 logged runs, 16 stood at seven and waited for the tour to bring one more by chance, and three lost their lead for a while.
The test now wants seven, and a lead of two over the far ones where it wanted one, and then passed 24 runs of 24. In a model, a worker that chooses at random passes 8% of the time, and passed 10% before.
