# A review of every changed test

A reader who wrote none of them went through each change from `83aab9c` to `d1486a44` in the tests, harnesses and checkers that existed at the first.
The question was whether each is as strict as before, or follows from an intended change of behavior. No test file was deleted in that span. [The later changes](#the-later-changes) have a review of their own.
Eight things were tightened or added. One bound of real time stays looser (5), and three of the old mutants are still left to stories (1).
The stricter checks showed no lost data and no wrong answer. `stuck-code.test.ts` is [judged elsewhere](flaky-tests.md).

## The files

A name without a folder is in the folder of the one before it.

| file | what changed | verdict |
|---|---|---|
| `.ci/run`, `./Makefile` | The race detector, the open bugs and `verify-clock` are added. No count of seeds has changed. | stricter |
| `internal/lab/cmd/mutants/bugs.go`, `main.go` | Three old mutants moved from the seeds to tests of their own. `old-disk-votes` and `old-disk-answers` also take out a new, second defense. Three others follow the code. No mutant is gone. | **tightened**, see 1 and 2 |
| `internal/lab/simulation/streams.go` | Every read sent the epoch that switches the check of epochs off. | **tightened**, see 3 |
| `internal/lab/simulation/majority_test.go` | An operator resumed every held run, however often. | **tightened**, see 4 |
| `internal/lab/simulation/backups.go`, `group.go` | An answer's index is turned back into the log's before the same checks. A member that a story has given up shares no digest. | as strict; the seeds give up none |
| `internal/lab/simulation/faults.go`, `faults_disk.go` | There is one more fault, so each seed plays another run. `rewindUnseen` has the same steps. | as strict |
| `internal/lab/simulation/heavy_test.go` | A condition must now ask for something, so it names the version. | as strict |
| `internal/lab/simulation/retention_test.go` | The witnesses forget the time, so that log time still trails. | as strict |
| `internal/lab/simulation/cluster.go`, `hosted.go`, `operator.go`, `replicas.go`, `server.go`, `internal/lab/simulation/virtual/host.go`, `node.go` | They have what new stories need. | as strict |
| `internal/lab/simulation/virtual/process.go` | The monotonic clock now lasts until a power cut, as a real one does. Reads can fail. | intended (K7) |
| `internal/lab/bench/bench.go`, `bench_test.go`, `faults.go` | A disk is destroyed only after the last one is repaired. A run that passes its audit with a late fault is played again with longer load. | looser in one bound, and **tightened** in part, see 5 |
| `internal/lab/chaos/clients/payments.go` | Half of the orders ask for their version in a branch. The rest are as before. | as strict |
| `internal/lab/trials/backup_test.go`, `majority_test.go` | An operator runs `workflow release`, which resumes only runs whose key is in doubt. The audits are the same. | intended (P2) |
| `internal/lab/trials/catchup_test.go` | A message says more. | as strict |
| `internal/lab/cluster/node.go`, `internal/lab/cluster/fault/disk.go`, `fault.go`, `file.go` | A removed node gets a new certificate, and reads can fail. | as strict |
| `internal/lab/README.md`, `internal/lab/bench/cli/bench.go`, `internal/lab/cmd/burst/main.go`, `internal/lab/cmd/chaos/main.go`, `internal/lab/cmd/faultynode/main.go`, `internal/lab/cmd/flood/kinds.go`, `main.go` | They have comments, and more floods. | as strict |
| `internal/core/replica/olddisk_move_test.go`, `group_test.go`, `proc_test.go` | The stories ran only with readmission off, which no node does. A message that a test makes up now gets past the check of incarnations. | **tightened**, see 6 |
| `internal/core/replica/olddisk_test.go` | A rebooted node of five is readmitted without a vouch, and its status was matched more loosely. | intended (K14), and **tightened**, see 6 |
| `internal/core/replica/clock_test.go` | The outage that counts toward leases is a kill, with the same limits. A new test demands that a power cut does not count. | intended (K7) |
| `internal/core/replica/majority_test.go`, `fork_test.go` | A heartbeat gets the story past a new defense. The parent's last messages drain before the child starts. | as strict |
| `internal/core/replica/raise_test.go`, `refound_test.go`, `slowdisk_test.go`, `export_test.go` | They follow the oldest format, and new signatures. | as strict |
| `verify/check/deploys.go` | 4o allows a hold after a vouch or a restore, and of a fork. | intended (P2, K4), and **tightened**, see 7 |
| `verify/check/runs.go`, `signals.go`, `streams.go`, `promises.go`, `report.go`, `forge_test.go`, `deploys_test.go` | More workflows and promises are judged, and an operator's resume excuses less. | stricter |
| `verify/load/audit.go`, `http.go`, `keys.go`, `load.go`, `runs.go`, `sales.go`, `sdk.go`, `streams.go`, `worker.go` | Held runs are resumed and recorded. A refused read is repeated with its epoch, and 3e judges the refusal. Half of the sales take a new path. Later meddling first asks for up to 50 ms whether the run sleeps. | as strict; every old client has its old pace |
| `verify/main.go`, `run.go`, `verify/record/faults.go`, `op.go`, `terms.go`, `verify/rig/cluster.go`, `disks.go`, `faults.go`, `nemesis.go`, `network.go`, `process.go` | There are more faults and drills, so each old fault comes less often in a run of the same length. The old trap still probes stale reads. | as strict for each fault |
| `internal/directory/placement/world_test.go` | In a split, any replica that did not vote could be moved, where only a silent one could. | intended (O10 to O12), and **tightened**, see 8 |
| `internal/directory/placement/quarantine_test.go`, `rebuild_test.go`, `recovery_test.go` | There are more cases, and an old disk says that it is old. | as strict |
| `internal/base/format/saved_test.go`, `shape_test.go`, `script_test.go`, `internal/cli/inspect/inspect_test.go`, `cluster.txtar` of the command line | Format 3 was then the oldest (now it is 5), so 1 and 2 are no longer replayed. `TestDataOfAnOlderFormatIsRefusedAndLeftAsItIs` has them. A format cannot be saved twice. | intended |
| `internal/node/history_test.go` | The many timelines are written to the disks, and no longer made by changes of the layout. The assertions are the same. | intended (K17) |
| `internal/node/rights_test.go`, `internal/node/lobby/http_test.go`, `internal/node/nodetest/nodetest.go`, `internal/node/hosting/quarantine_test.go`, `internal/cli/dev/dev_test.go` | Only the set-up differs. Log lines after a test's end are dropped. The one skip is in a new test, for systems without a folder in memory. | as strict |
| `internal/storage/store/fault_test.go`, `internal/wire/transport/conn_test.go`, `internal/client/driver/export_test.go`, `retry_test.go`, `internal/client/worker/reuse_test.go`, `./json_test.go`, `internal/core/view/limits_test.go`, `split_test.go`, `internal/core/view/workflow/cluster_test.go` | They follow new signatures, or have more cases. | as strict |
| `api/check_test.go`, `internal/core/partition/budget_test.go`, `internal/core/view/budget_test.go`, `draw_test.go` | A condition that asks for nothing is refused. The costly ones still read the large value. | intended |
| `internal/core/view/bounds_test.go` | The first of two pops takes one job. The old pair is now refused, which `TestAPopThatFindsNoRoomForAReadyJobRefusesItsCommand` demands. | intended (Q2) |
| `internal/core/view/doubt_test.go` | Changes are kept an eighth longer, and must be gone then. Records and idempotency keys have their old limit. | intended |
| `internal/core/view/fleet_test.go` | The search for rows that are left passes over three new tables, whose rows stay for good. It covers all the old ones. | as strict |
| `internal/core/view/machine_test.go`, the story `default-retention` | A retention that is lifted applies before the time of its entry does. | intended (C2) |
| `internal/core/view/testdata/stories/group`, `internal/core/view/queue/queue_test.go`, `internal/core/view/workflow/budget_test.go` | Answers have an epoch, a taken job keeps its order key's place, and there are more children. | as strict |
| `internal/core/view/workflow/recheck_test.go`, `reuse_test.go` | A run that waits for its id can be terminated, which `TestARunCanBeControlledWhileItWaitsForTheOneThatItReplaces` demands. One start uses the policy for an ended run. | intended |
| `internal/core/view/workflow/undelivered_test.go`, `wait_test.go`, `deploy/monitoring/alerts_test.yml`, `sdk/typescript/test/data.test.ts` | No undelivered message is dropped any more, so that count and its alert are gone. A signal's key lasts for the retention. A fork's source ends as a terminated run does. | intended |
| `internal/client/worker/ahead_test.go`, `sdk/typescript/test/workflows.test.ts` | A call whose result is too large blocks its run, and so may be made again. `refused-call.test.ts` has the case for TypeScript. | intended (G14) |
| `internal/client/worker/trace_test.go` | A round is played again if the victim has lost its lease. The round that counts has the old assertions. | as strict on spans; it would miss a lease that is lost now and then |
| `keelsontest/env.go`, `reading.go`, `steps_test.go` | Runs have the retention of a real cluster, and these tests ask for a year. | intended |
| `sdk/conformance/links_test.go`, `stories_test.go`, `typescript_test.go`, `sdk/typescript/test/subject.ts` | The harness can do more. TypeScript's files run four at a time, and all still run. | as strict |
| `errors_test.go`, `./fixture_test.go`, `queue.txtar` of the command line, `internal/client/driver/split_test.go`, `internal/storage/durable/durable_test.go`, `internal/lab/cluster/growth_test.go`, `internal/lab/cluster/fault/fault_test.go`, `internal/node/access/cluster_test.go`, `internal/node/hosting/hosted_test.go`, `internal/node/member/history_test.go`, `internal/node/rpc/errors_test.go`, `internal/core/partition/piggyback_test.go`, `queue_test.go`, `reads_test.go`, `remote_test.go`, `internal/core/replica/chaos_test.go`, `damage_test.go`, `snapshot_test.go`, `internal/storage/store/scrub_test.go`, `internal/wire/transport/meter_test.go`, `internal/core/view/group_test.go`, `item_test.go`, `internal/core/view/ready/ready_test.go`, `internal/core/view/session/session_test.go`, `internal/core/view/workflow/child_test.go`, `deploy_test.go`, `fork_test.go`, `full_test.go`, `probation_test.go`, `visit_test.go`, `sdk/conformance/confirm_test.go`, `sdk/conformance/testdata/vectors.json`, `sdk/conformance/testdata/stories/stuck-calls`, `sdk/typescript/test/vectors.test.ts` | They only have new tests, cases or helpers. | as strict |

## What was tightened

1. **`roll-of-the-old-table`** was caught only by a test of one group, with readmission off. `TestAnOldDiskFromBeforeAMoveBreaksNoPromise` is a story of the simulator, under load and with all of its checks.
   It caught the mutant in six seeds of six, by a lost write or two leaders in one term, and 16 seeds pass without it. So the simulator catches all three mutants that its seeds used to.
   Nothing shows that the random seeds would still find them, and that was not searched for again.
2. **The fix for [Z2](../bugs/Z1-Z2-members-that-a-vouch-gave-up.md)** now has the story `TestANodeThatJoinedInAMoveWhichAVouchGaveUpBreaksNoPromise`, and the mutant `void-member-is-not-judged`.
   That was caught in three seeds of three, and 14 pass without it.
3. **The simulator's reader** sends every other offset with the epoch of its last page, and the rest with none, as it used to. Only the second kind may be refused, and only after a vouch or a recovery.
   A planted bug that refuses the last offset of an epoch is caught.
4. **The simulator's operator** still resumes held runs, since a hold is the fix for P2. But a run may be held only once for each recovery or node that was vouched for, and not at all if it began after the partitions had settled and committed again.
   Two planted bugs are caught: one holds every later run, and one holds a run again.
5. **`TestEveryKindOfFault`** keeps its replay, which follows only a passed audit and so hides no broken promise. The old limit of 10 s for a node's turn failed on crowded machines, so it was not put back.
   `TestARestartedNodeSoonServesAgain` gives each node of a rolling restart 3 s of virtual time instead, and passed 40 seeds. That covers elections and catching up. A real process that is slow to stop or to start would still pass.
6. **The stories of old disks and moves** run both with readmission and without. Two are about a wait that readmission rightly ends, and run only without.
   The old form of the test of a rebooted node of five is back, with readmission off, and the new form matches the whole list of nodes again.
7. **Check 4o** excused the hold of any fork after the first vouch, and now only if a vouch came in the life of its source. In a restored cluster it allowed any run one more hold for each vouch, even that of a drill on another cluster.
   It now allows one more in all, and only if a vouch came in that run's life. Four new forgeries show these. A run of 75 s with 7 vouches, backups and killed workers passes.
8. **The planner's model** lets a replica that answers be moved in a split only if its node is unwanted, or it has been of no use for `replace_after`. 3,000 histories pass.

## What the stricter checks showed

- Each node that is vouched for may begin an era of its own. In one seed a partition had two, 0.9 s apart, and a run that began between them was held. So 4 counts nodes.
- `TestANodeThatKnowsOnlyAnEarlierVouchBreaksNoPromise` plays seeds 1 to 4, and seed 5 ended without progress. A node loses power before the leader has had the rival rebuilt, and the group then waits for an operator.
  That is a [stated cost](../bugs/R5c-two-vouches-make-rival-histories.md) of the fix for R5c, and the story had no such operator. So the story was wrong: a rival counts as silent, and a rebooted replica waits for a silent peer unless the others are a majority.
  The story now has the runbook's operator, who acts only if an unproven replica says that a peer has another history once the faults are over. That vouch must lose nothing. Seeds 1 to 24 pass, and `TestARebootBesideARivalBreaksNoPromise` plays seed 5.

## The later changes

Another reader, who wrote none of them either, went through the changes from `d1486a44` to `77531d2f`. One limit had been loosened without need, and is back.
No mutant is gone, and no seed or count of seeds has changed. The tightenings above are not repeated here.

| test | what changed | verdict |
|---|---|---|
| `TestALargeAnswerArrivesOverALinkThatStallsForSeconds` (I4) | It waited 20 s while it was open, and 3 minutes in the suite. | loosened, and **tightened** to 20 s again. With three busy loops on each core it takes under 15 s, set-up included. |
| The open test of [K16](../bugs/K16-a-deposed-heir-applies-a-step-twice.md#a-split-from-an-earlier-term-cannot-be-missed) | It was deleted without a fix, since it set terms by hand to an order that no replica produces. | The test was wrong. The argument holds, and its replacement checks the premise on replicas, and fails under `leader-proposes-at-once`. No test has the whole story on nodes. |
| `endRivalry`, in the simulator's stories of overrides | An operator vouches once more, if a group has no leader and a replica names another history. | intended (R5c). It is the runbook's step, and all audits follow it. But it runs in every such story, so these no longer show that a group gets past a rival unaided. |
| The open test of KK1 | One write of three had to commit without an election. Now all three must, on links that stay narrow. | stricter |
| The open tests of CC2, YY3, BB3, A6, L25, L34 and Z1, and `TestABacklogThatNobodyPopsDoesNotSlowAnotherKeyForLong` | They moved into the suite with their limits. That of Z1 repeats a refused vouch, and checks more afterwards. | as strict |
| `TestADeposedLeadersVersionsAreItsOwnAfterALeapByAFastClock` | It moved into the suite, and demands an order where it demanded a difference. | stricter |
| `TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem` | It moved into the suite, and its reader now sends a provenance. | intended. The reader without one keeps an open test. |
| `TestAVouchForADeposedLeaderDoesNotApplyAStepThatWentElsewhereTwice` | It moved into the suite, and recovers where home's marks have the vouch refused. | intended (L32). A test on nodes shows the refusal, and the vouch that goes through keeps an open test. |
| `TestAReadNamesTheEpochOfItsOffsets` | The hint must have the provenance too. | stricter |
| Two tests in `internal/client/driver/room_test.go` | The awaits name a uid, since one without it now looks once before it waits. The assertions are the same. | as strict |
| `TestASweepLeavesEachRowOfASlotInOneHalf` | The first ticket of each fairness key may have an earlier turn. All its other bytes, and all other rows, must match. | intended (A6). `TestLineAgainstModelAcrossSplits` judges the turns. |
| `TestAKeyThatWaitsDoesNotGetEmptiedTurnsEither` | It expects another exact order, in which the key whose items were removed waits less. | intended (A6) |
| `TestLineAgainstModel` | A removal no longer excuses a lost turn, or a wrong oldest item. | stricter |
| `TestARecoveryThatIsRepeatedKeepsItsHeir` | The heir is found damaged in between, and must still be kept. | stricter |
| The views' model, stories, fuzzer and test of sessions | Answers have a provenance, and local chores have a table of their own. | as strict |
| `internal/cli/inspect/inspect_test.go`, `cluster.txtar` of the command line | Format 5 is the oldest. | intended |
| `sdk/conformance/links_test.go` | The proxy lingers as a node does. | intended (I4). A test on a node covers the node's own close. |
| The mutants `bad-sector-is-no-damage` and `relay-skips-a-batch` | They follow the code. | as strict |
| `keelsontest/clock.go`, `reading.go` | The clock skips to a delayed job's own time, and not in strides. | intended |

Most of the new tests were read as well, though not the new files of `internal/core/partition`, and few of `internal/core/view`. None was found that cannot fail.
The closest limit of real time is that of `TestALargeAnswerArrivesOverALinkThatStallsInBothDirections`, which has 30 s. Under the same load it took under 26 s with its set-up, in six runs of six, so it stays.
