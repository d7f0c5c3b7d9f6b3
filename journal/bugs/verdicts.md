# A verdict on each known item, lead and caveat of format 9

A review of the release of format 9 listed 92 known items (KN) and 28 caveats of the manual. Independent tests of that release left
leads, which are named by the test's letters and a number after a space. An id without a space is a bug, and is in
[the index](README.md) or among [the open ones](open.md), where its test is named if it has one.

An item that is fixed only in part is *open*. *No fix* means that two stories look alike to the system, and *a feature* that the
remedy would be one. **Read** marks a verdict that rests only on reading or reasoning, with no run of the item's own case.
*Not tried* says nothing about whether the fault is real. An item is also *open* if it concerns only speed or a test, or
if a trial has settled nothing, so not every open row is among the open bugs. Some rows with *no fix* or *a feature* are among them too.

| | fixed | refuted | no fix | a feature | open | not tried | all |
|---|---|---|---|---|---|---|---|
| known items | 22 | 6 | 14 | 7 | 43 | 0 | 92 |
| leads | 94 | 25 | 4 | 5 | 30 | 2 | 160 |
| from a review | 1 | 0 | 0 | 0 | 1 | 0 | 2 |
| caveats | 7 | 1 | 7 | 5 | 8 | 0 | 28 |
| all | 124 | 32 | 25 | 17 | 82 | 2 | 282 |

| item | what | verdict | evidence |
|---|---|---|---|
| KN1 | A race swallows its losers' signals | open | Mostly fixed. The rest [has no fix](KN1-TY4-signals-that-nobody-acted-on.md), since a loop that collects a batch has the same history: "a loser lists the first of two payments" (a test until format 13). |
| KN2 | A used key with another payload is dropped | fixed | [It is refused](KN2-a-used-key-with-another-payload.md). |
| KN3 | An old manifest hides a log's end | fixed | `TestAnOldManifestIsNoticed`. |
| KN4 | `stream consume` skips records | open | [Fixed for local sockets on Linux](KN4-consume-into-a-socket.md). macOS was not tried. **Read:** there is no fix behind a filter, since one that drops a line looks like one that loses it. |
| KN5 | Older code erases a zero field of an input | fixed | [The run is blocked](KN5-older-code-erases-a-zero-field.md). |
| KN6 | One damaged record costs all busy replicas | open | Mostly fixed: `TestADamagedManifestCostsNoLog`, `TestADamagedEndTouchesOnlyTheLogsOfItsWrites`. A last write whose headers have all rotted has no known fix: `TestALogIsRefusedIfTheHeaderOfItsLastWriteHasRotted`. |
| KN7 | Unseen jobs lose attempts | open | Fixed for outages in all three SDKs. **Read:** the cluster cannot tell a client that dies with the answer, or closes during an outage, from one that the job has killed. |
| KN8 | A schedule drops missed starts | fixed | [It makes up all](KN8-missed-starts.md). |
| KN9 | A slow call is made twice | open | The late success is recorded, in a branch too. The second attempt still begins: a slow call looks like one that hangs, which must be tried again. |
| KN10 | `MaxAttempts: 1` is not at most once | a feature | A call that is cut short is made again under its key, as promised. |
| KN11 | New keys after a loss | open | Most such runs are paused. Three cases are left, of which "a loop far below a released run is paused over new keys" (a test until format 13) shows one. |
| KN12 | A parent refunds while its child's fork pays | fixed | [The fork is adopted or paused](WF18-KN12-KN13-forks-outside-their-scope.md). |
| KN13 | Older children outlive their parents | open | Fixed from the raise to 12, for a middle generation's children too. Before the raise [it has no fix](KN13-older-children-and-late-forks.md), and its check shows it. |
| KN14 | Continue-as-new drops compensations | fixed | They are listed if the run fails or is canceled, and are still not done: `TestCompensationsThatAContinueDroppedAreListedIfTheRunFails`. |
| KN15 | Later calls are made for a lost job | fixed | `TestNoLaterCallBeginsForAJobThatAnotherConsumerHasHadMeanwhile`. A step that writes a payload still ends the checks. |
| KN16 | A misspelled field reads as zero | no fix | It has the bytes of a sound value with a new field and an omitted zero. A check of near spellings was taken back: "a renamed field does not read as zero". |
| KN17 | A change without a version goes unnoticed | fixed | `TestAParentThatHasFailedAndCanceledItsChildGoesForwardNoMore`, and its check holds. |
| KN18 | A refused step comes back | open | Two more causes are fixed, and its check held in eight runs of eight. [Its file](KN18-a-refused-step-came-back-by-itself.md) says what is left. |
| KN19 | A TTL of 0 makes a key permanent | fixed | `TestATTLThatComesToZeroIsRefusedAndTheKeyStillExpires`. A put without a TTL still clears the expiry, as documented. |
| KN20 | An SDK of format 1 is let in | fixed | From the raise to 12: `TestAnSDKThatStatesNoRevisionIsRefusedInEveryFormat`. |
| KN21 | Old bugs before the raise | open | Bounds still drop each other at format 5, as its check shows. **Read:** there that is the only way to remove one bound of a limit, so neither a merge nor a refusal is right for both meanings. The schedule is mended. |
| KN22 | A key is read after its TTL and a sleep | fixed | `TestAKeyIsNotReadJustAfterASleepOfTheLeaderWithTheSlowClock`. |
| KN23 | A deposed leader's numbers meet its successor's | fixed | From format 12 on, an entry has [a budget of numbers](KN23-a-deposed-leaders-numbers-could-meet-its-successors.md). |
| KN24 | Shown times are far behind | no fix | **Read:** two clocks that disagree look the same in both stories. "log time keeps up after an outage beside a slow clock" (a test until format 13) shows it. A backup's time is fixed: `TestABackupThroughAWrongClockHasTheTrueTime`. |
| KN25 | Collapse when state outgrows memory | fixed | By [the shelf](../design/shelf.md) and [paced signals](../design/paced-signals.md): `TestSignalsDoNotCrowdOutTheStepsOfTheRunsThatTheyHaveWoken`. [Its check](KN25-a-long-compaction-stalled-a-leader.md) holds. |
| KN26 | Limits deadlock sound runs | open | Two limits and late limits are fixed. A wait for a signal is left: `TestAParentThatWaitsForItsHeldChildsSignalMakesRoom`. |
| KN27 | Two kills quarantine a sound replica | open | It reopens by itself, at the latest after five minutes. A quarantined directory, and four kills in one entry, still need an operator. |
| KN28 | A large fan-out blocks | open | Children are fixed. Signals were left, and fail their waits from format 14 on: `TestAStepOfABranchFailsInAFullHistory`. |
| KN29 | A slow transaction never commits | open | Two fixes were taken back. Reserving the key held up writes of other keys: `TestATransactionEndsBesidePlainPuts`. |
| KN30 | A crowd of swaps takes minutes | open | It concerns speed. 3,000 runs on one key, with syncs of 5 ms, ended in 98 s and each counted once. |
| KN31 | Logs have no bound for a node | fixed | They have one: `TestANodesLogsShareABudgetThatShrinksAsItsDiskFills`. Placement heeds room, and so do schedules: `TestAScheduleStartsItsRunsOnlyOnceTheDiskHasRoom`. |
| KN32 | A node's memory is not bounded | open | Three leaks are fixed. `--memory` is no hard bound, as its check shows, and no container's limit was tried. |
| KN33 | A wave after an outage drains slowly | open | It concerns only speed. In one run of `storm.json` at 1,000 bookings a second, with three nodes on three crowded cores, 500,000 leases and 60,000 timers drained 94 s after the outage, and the audit passed. A run at 3,000 was stopped for want of disk while its backlog was shrinking. |
| KN34 | Innocent runs are paused | fixed | For cuts and freezes in Go and TypeScript, and for the loss of a Python worker's node: `TestAWorkerThatWasOnlyCutOffEndsItsSuspectsPause`, `TestARunIsNotPausedForTheLossOfAPythonWorkersNode`. Four real kills still count. |
| KN35 | One entry steps over a split's other half | open | `TestABulkActionDoesNotHoldUpAHalfOfALopsidedSplit`. No fix was tried. |
| KN36 | A leader with lossy links keeps the lead | open | Fixed for loss: `TestALeaderWithLossyLinksHandsOver`, and after 5 s on real processes at 15%. A starved leader still keeps its lead: `TestAStarvedNodeSeesThatItsLinksAreLossy`. Links that were bad from the start, and clients' links, were not tried. |
| KN37 | A second `stream consume --limit` hangs | open | It [waits a minute](KN37-a-second-consume-hung.md), and still gets the same lines, as its check shows. |
| KN38 | A change of members waits for its flush | fixed | `TestTheFlushOfANewTableOrOnAFullDiskIsNotPutOff`. |
| KN39 | Sound groups wait after a power cut | no fix | [Only the wait is right](KN39-KN73-a-sound-group-waits-for-its-steps-home.md). The item's waits after a vouch were not tried. |
| KN40 | A very large partition cannot be rebuilt | fixed | `TestASnapshotWithMoreFilesThanFitInAMessageComesInPages`, with a limit of eight files. No terabyte was tried. |
| KN41 | Workers lose leases or fill up | open | [Two copies of the SDK](KN41-two-copies-of-the-sdk.md) are fixed. In one run, a TypeScript worker that was stopped for 95% of 25 s lost no lease of 300 runs, but finished none meanwhile, where Go finished 200. With less time it loses leases, as its check shows. A job's lease of 2 s was not tried again. |
| KN42 | One token takes the cluster down | a feature | Disks no longer fill to a halt. One namespace can get all writes refused, as its check shows, and that needs quotas. |
| KN43 | Dependencies were never checked | open | The database of vulnerabilities could not be reached. |
| KN44 | A revoked token works again | open | Fixed for [a restore and a node that starts](KN44-a-revoked-token-worked-again.md). No fix is known for a recovery without the revocation, or for a node that reaches nobody: "a node that reaches nobody refuses a revoked token" (a test until format 13). |
| KN45 | An operator's certificate cannot be revoked | a feature | It needs a new kind of revocation: `TestAnOperatorsCertificateCanBeRevoked`. |
| KN46 | A stolen token's tokens survive it | a feature | It needs a new kind of revocation: `TestTheTokensThatAStolenTokenHasMadeEndWithIt`. |
| KN47 | A codec accepts plain values | a feature | It needs a strict mode: `TestAClientWithACodecDoesNotBelieveAPlantedValue`. |
| KN48 | Smaller leaks | a feature | **Read:** using the lease in a history needs the right to write, which can pop and ack anyway. `--token` and a node without `--certs` are each chosen, and the latter listens only on the loopback. A limit on handshakes would be new. |
| KN49 | A backlog has no bound | a feature | Bounded backlogs were withdrawn. KN56 is the question of whether one ends. |
| KN50 | A limit is not always a bound | open | Runs are counted again after a recovery or a vouch. Popped jobs are not, nor is earlier work: "a limit counts the runs that began before it" (a test until format 13). |
| KN51 | A call begins after a cancel | no fix | **Read:** a worker can stall after its last check, so only an order that waits for calls could close it. "no call acts after its runs terminate has returned" (a test until format 13) shows it. |
| KN52 | Python's takeover takes ten seconds | refuted | With its node cut off, another worker went on after 3.3 to 4.2 s in three runs. A lone worker must first move, which took up to 5.0 s. |
| KN53 | One clock holds up a channel | open | "a key that may have expired holds up no write to another" (a test until format 13). No fix was tried, since setting the write aside breaks an outbox's order. |
| KN54 | One partition disturbs others on a link | refuted | In two runs on real processes, 24 writers to one key filled 20 Mbit/s for 20 s, and the other partitions kept their leaders. A few small writes took 2.4 s. |
| KN55 | Smaller promises | open | [`cluster init`](KN55-a-founding-did-not-wait-for-its-nodes.md), [the alert](KN55-no-alert-for-a-node-without-a-target.md) and [a node that freezes in a backup's cut](L79-a-backup-waits-for-a-frozen-node.md) or [early in a transfer](KN55-a-source-that-freezes.md) are fixed. Priorities and a branch's span are left. |
| KN56 | `cold.json` failed its audit | refuted | [Left to drain](../runs/cold-left-to-drain.md), the full load ended after 1,180 s and passed. |
| KN57 | Timers fired early on six machines | refuted | As far as one machine can: with one clock, none of 47,040 timers was early. The audit now gives its worst finding, and the first of each kind. |
| KN58 | Seeds failed with bounded backlogs | open | They need the withdrawn feature, and were not played again. |
| KN59 | A run began one step 90 times | open | Seed 53 passed once more, for 120 s on four crowded cores. The cause of the first failure is still unknown. |
| KN60 | A record was not linearizable | refuted | As far as a new record can: it passed whole, and failed at 30 of 50 random cuts. The checker is unchanged. |
| KN61 | Chaos seeds fail on crowded cores | open | On four crowded cores, seed 1 passed. In seeds 10 and 53 the crowd of KN30 had not drained after 90 s, and steps were still being recorded. |
| KN62 | A stall after the raise | open | **Read:** it concerns speed. All replicas flush and drop their older logs at about one time. |
| KN63 | `failover.json` once did not recover | open | [It passed its audit twice](../runs/costs-of-format-12.md), but fell behind in the run that lost 10% of its machine. |
| KN64 | Clients leave sound links | fixed | Three causes were found: `TestAnAnswerThatComesDuringASweepLeavesNoTrouble`. The run with 400 workers was not repeated. |
| KN65 | A blocked run did not go on | open | The lossy story passed 8 of 8 times in each SDK on crowded cores. The old proxy was not tried, so the cause is not traced. |
| KN66 | Older sightings | open | The test passed 40 times of 40 on a crowded machine, and its one failure stays unexplained. The other two sightings concern speed. |
| KN67 | Two tests lost leases in CI | open | Neither failed in one run of `make stress`. The cause is not traced. |
| KN68 | `make stress` was not run | open | [It ran once](../runs/checks-of-format-12.md#the-last-runs), and not 20 times. |
| KN69 | Tests fail on a crowded machine | open | None failed for that reason in one run of `make stress` on four cores, which shows little. |
| KN70 | Tests try again until they pass | open | The test of a Python worker's node and [two of TypeScript's](KN70-two-typescript-tests-excused-any-lost-lease.md) now excuse only a measured stall. The test of traces, and TypeScript's of a roused lease and of a block in an outage, still begin again. |
| KN71 | A test avoids the order that failed | fixed | `TestARunThatMeetsALimitIsCompensated` plays any order again. |
| KN72 | The simulator's limit was raised | refuted | [A second reader](../design/review-of-fault-tests-for-format-8.md) found the new limit stricter for short seeds and about equal for a storm. |
| KN73 | A test of a split avoids its failing case | fixed | `TestAnOldHalfBesideAnEmptyDiskElectsOnceItsStepsHomeOpens`. |
| KN74 | Three tests are left out of the race stage | fixed | They run there, one at a time, and passed five runs of five on four crowded cores. The stage still has only the clients' packages. |
| KN75 | Much has no verdict from outside | open | The tests of `replica` now found three groups in four in the newest format. State larger than memory has no verdict yet. |
| KN76 | The conformance suite got lighter | fixed | [Both excuses are bounded now](KN76-two-tests-excused-a-blocked-loop.md). It still runs 24 cases at a time. |
| KN77 | The second recorder has excuses | open | It is not part of the repository, and was not changed. |
| KN78 | `verify` and the fuzzer have excuses | open | The fuzzer now demands disagreeing clocks of an undecided wait, and 14c has its forgery. Rows 4j and 5g keep their excuses, the latter for KN7. |
| KN79 | Tests were weakened with their promises | open | KN20 has a strict test of its own, from the raise on. The stories of leaps and of K6 are unchanged. |
| KN80 | The simulator demands less | open | At least half of an override's seeds must now get by without a second vouch, and all 21 did. A mutant's time-out is no catch. A restart in `TestEveryKindOfFault` still has 80 s. |
| KN81 | A recovery loses acknowledged writes | no fix | **Read:** the cluster already waits, and the command is the operator's order to stop waiting. |
| KN82 | A frozen worker runs a recorded step | no fix | **Read:** a freeze can follow any check. To wait for a frozen worker is to wait for ever for a dead one. |
| KN83 | A rebooted majority waits for a vouch | no fix | **Read:** this is the wait, and gives no wrong answer. |
| KN84 | Some old disks cannot be recognised | no fix | **Read:** a refusal would follow every reboot of a lone replica, and so break the promise that a power cut needs no operator. The other two cases have no witness at all. |
| KN85 | A majority that was given up serves | no fix | **Read:** to wait for the silent minority would stop every majority beside a dead node. |
| KN86 | Wrong clocks that nothing outvotes | no fix | **Read:** clocks that agree give no reason to wait. Where they disagree, the cluster already does. |
| KN87 | A released call has another's key | no fix | **Read:** the run already waits, until an operator releases it. |
| KN88 | A repeat after its key is forgotten | no fix | **Read:** a forgotten key looks like a new one, so a refusal would hit every first use. |
| KN89 | An offset without its epoch | no fix | **Read:** a refusal would hit every sound reader that names an offset, for ever after one recovery. |
| KN90 | A disk fills while the directory is away | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN91 | An await gives a later run's result | fixed | `TestAnAwaitThatComesBeforeAnyRunGivesTheFirst`. |
| KN92 | A large write holds up a narrow link | open | It ends, and concerns speed. On real processes that shared 10 Mbit/s, three appends of 3.8 MB were each applied once, in about 30 s, and only their partition had elections. |
| BU 1 | Longer numbers move a continue-as-new | open | It showed as LD5, and is paused now, but for KN11's longer generation. |
| BU 2 | BU1 and BU2 after a vouch | open | It showed. **Read:** it is paused now, but for KN11's longer generation. |
| BU 3 | A release hides a recovery's warning | fixed | It showed as LD14, whose check holds. |
| BU 4 | A cancel decides a doubt | fixed | It showed as LD6, whose check holds. |
| BU 5 | An interval in a backup of format 5 | fixed | It showed as LD16, whose check holds. |
| BU 6 | A restored partition never leaps | fixed | It showed as LD13. |
| BU 7 | A fork of format 1 drops a cancel | refuted | A restored fork passed the cancel on. |
| BU 8 | Failed cuts use up the copies | fixed | It showed as a backup that fails, with no loss: `TestTheCopiesOfFailedCutsMakeWayForOneThatIsWanted`. |
| BU 9 | A staged copy is checked once | refuted | As a wrong answer: the founding fails. Its repeat does not send the damaged file again. |
| BU 10 | A damaged block stops all restored replicas | fixed | By BU10's fix, whose check holds: no backup takes such a block. `TestWhatPassesVerifyCanBeRead` spoils every 31st byte in turn. |
| BU 11 | A large backup of format 1 | open | It concerns speed. **Read:** partitions are still migrated one after another, and a restore that times out can be repeated. |
| BU 12 | `debug state` refuses a backup of format 1 | a feature | **Read:** those rows need a migration, which only a restore makes. The manual now says so. |
| CO 1 | Two copies claim one incarnation | fixed | It showed as OT7. |
| CO 2 | A leader's large packets are dropped | refuted | It no longer shows. In three runs on real processes, the put of 3 kB took 1 to 3 s under a new leader. |
| CO 3 | Frozen lone replicas wake | fixed | It showed as CR1 and ND3. A cut-off node of one or two [has no fix](CR1-a-replaced-lone-voter-went-on.md). |
| CO 4 | Calls name no node | fixed | It showed as OT3. `HandOver` was not checked. |
| CO 5 | Dials outlive their requests | fixed | `TestAPlainDialHasATimeLimitOfItsOwn`. |
| CO 6 | A name's first address is paused | fixed | It showed as CN2. |
| CO 7 | An old cluster absorbs a new one | fixed | By CR7's fix. On real processes, two wiped nodes and a new one founded their own cluster beside a running old node. |
| CO 8 | 24 s to settle under a partial cut | refuted | On real processes with those links cut, the three connected nodes served within 2 s, and a client left either other node after 2 s. |
| CO 9 | `Keelson-Session` grows too long | fixed | It is IF 8. |
| CO 10 | Very late copies, clocks, Pebble | refuted | **Read:** it names no case. `TestMachineAgainstModel`, `TestOneWrongClockNeitherDragsNorFreezesLogTime` and `TestPowerLossAtEveryWrite` cover its three subjects. |
| CO 11 | A key was read 300 ms after its TTL | refuted | **Read:** the lead's own five further rounds stayed within the allowance for lag. |
| DV 1 | Pushes crawl after a lopsided split | open | It concerns speed. The lead's own run shows that the sweep ends. |
| DV 2 | An unfinished pop starves polls | fixed | **Read:** by DV4's fix. |
| DV 3 | A rare poller under a limit | no fix | **Read:** only a pop that does not wait can miss its turn, and only while others fill the limit. To keep room for it for over 640 s would starve those. |
| DV 4 | One flow's backlog delays others | open | **Read:** the scan passes at least 128 ms of the backlog in each entry, and entries follow without a pause, so it ends. It concerns speed. |
| DV 5 | A writer outruns the sweep's scout | open | It concerns speed. The lead's own run shows that the sweep ends. |
| DV 6 | Heads of streams are never deleted | a feature | **Read:** the head is what keeps an offset from being given out twice. Deleting a stream, or taking one out of a group, would be a new request. |
| DV 7 | An idle partition's chores are slow | fixed | [It showed](an-idle-partition-deleted-slowly.md). |
| DV 8 | A lowered retention after a raise | fixed | **Read:** by DV6's fix. |
| DV 9 | A pop by route scrambles a queue's order | refuted | In 180 pops, one job in eleven overtook ten others, and none was delayed further. Only an order key promises an order. |
| DV 10 | Limits through a vouch or a restore | fixed | After a vouch a second run entered a limit of one: `TestALimitStillCountsItsRunsAfterAVouchHasLostMessages`. Wrong clocks and a restore of format 1 were not run. |
| GO 1 | Siblings commit before a block | fixed | It showed as LD18. |
| GO 2 | One step runs in two workers | refuted | As far as a run can: no overlap in 480 runs with races, children and pauses, in `TestNoStepRunsInTwoWorkersAtOnce`. |
| GO 3 | Confirming reads has no bound | open | **Read:** it still waits on the run's context, which costs time and no data. |
| GO 4 | A stopping worker claims its own runs | refuted | `TestAnOrderlyStopPutsNoUnreadSignalInDoubt`. **Read:** a holder that opens its calls no longer unsettles a run. A fork was not tried. |
| GO 5 | A version's answer after a pause | refuted | `TestARunThatWasPausedAfterItsWorkersDeathKeepsItsVersionsAnswer`. **Read:** after the death of an earlier release's worker, the run counts as on the old path. |
| GO 6 | A swap by value after a carried field | fixed | `TestNewerCodeCanSwapByValueAfterOlderCodeHasCarriedItsField`. |
| GO 7 | A failure as ciphertext | fixed | It showed as LD3. |
| GO 8 | A push draws a dead partition | a feature | **Read:** no promise covers it. |
| GO 9 | `keelsontest`'s clock does not skip | open | It showed: a call that asks an update of a sleeping run waits in real time. The manual promises a skip only while all runs wait. |
| GO 10 | Twins in the other SDKs | fixed | **Read:** Python runs on Go's engine, GO16 was mended in the cluster, and TypeScript has the rules of GO3, GO17, GO19, GO20, GO23 and GO28. It now has [GO26's hold](GO26-KN9-in-typescript.md) too. |
| IF 1 | A hung call stops a Python worker | fixed | **Read:** by IF8's fix, which frees a main line's memory as it does an arm's. |
| IF 2 | A large answer on a small node | fixed | `TestOneLargeAnswerAtATimePassesAPoolFullOfWaits`. It was not run on processes. |
| IF 3 | Crashes from replies of another shape | fixed | **Read:** the fix of IF1 checks every command's reply, a limit's too: `TestAUsedIdIsRefusedForOtherEffects`. |
| IF 4 | Unconfirmed reads in Go and TypeScript | fixed | It showed in TypeScript. Go had no such fault: `TestAFailureOnAStaleReadAmongOver32MiBDoesNotCount`. |
| IF 5 | A revoked token over a thin link or gRPC | fixed | By the fix of IF4, without which `TestARevokedTokensWriteIsDroppedByANodeThatHearsLate` fails for both. A frozen node was not tried. |
| IF 6 | Default memory, and a container's limit | refuted | For the default memory, with which the checks of IF3, IF5, IF6 and IF8 held once each. No container's limit was set. |
| IF 7 | Canceled waits | fixed | Go as ST 2. **Read:** Python's go through the node's own driver, which IF5's fix covers. TypeScript withdraws none. |
| IF 8 | `Keelson-Session` grows too long | fixed | [It showed](a-session-outgrew-its-header.md). |
| IF 9 | Names accept control characters | no fix | To refuse U+0080 to U+009F would strand stored names. The limits now say which are refused. |
| IF 10 | Reflection outlasts a revocation | refuted | **Read:** the stream carries only the schema, which is published, and ends after 10 s. |
| IF 11 | The console trims a namespace | fixed | [It showed](CT2-the-console-showed-what-was-lost.md). |
| LD 1 | Old disks serve despite a later leader | open | It showed as OT4, whose check holds. A partition that is down is not waited for, and that [has no fix](OT4-old-disks-served-despite-a-later-leader.md). |
| LD 2 | LD13 after a plain power cut | refuted | On real processes, a node came back first with the layout from before a retention was raised, and no record was deleted. |
| LD 3 | A cancel ends other pauses | fixed | By the fix of LD6: `TestACancelDoesNotUndoAStepWhoseRecordIsInDoubt`. |
| LD 4 | LD1 at a replay | fixed | By the fix of LD1. On a real node the replay blocked the run, and mended code completed it with one charge. |
| LD 5 | Leads of the other tests | not tried | Each has its own row. |
| LG 1 | A start under a container's limit | open | No container's limit was set. With the default memory, LG4's node took 1,029 MiB under load, and at most 806 at each of three starts. |
| LG 2 | LG1 spreads to other replicas | fixed | By LG1's fix. After its check, two nodes were wiped and rebuilt in turn, and a backup was restored. None lacked a key. |
| LG 3 | State takes too many open files | fixed | [Stores keep to their share](splits-under-test.md#running-out-of-open-files). Its own case, of 814 files for 40 partitions under a limit of 1,024, was not run again. |
| LG 4 | Two passing read errors | fixed | It showed as OT6. |
| LG 5 | A stray name replaces the state | fixed | It showed as LD9. |
| LG 6 | Partial segments pile up | fixed | `TestSegmentsThatAFullDiskCutShortDoNotPileUp`. |
| LG 7 | The scrub skips the spare | fixed | It showed: `TestAMissingSpareIsReportedUntilItIsMadeAgain`. |
| LG 8 | A snapshot passes a fork | refuted | Whole nodes with small logs reached it in five runs of five, under restarts and lost witnesses. Every key was read back with another node down. |
| LG 9 | The collector under disk errors | refuted | With an error at each read and each write in turn, no row was lost: `TestSegmentsSurviveAnErrorAtEveryRead`, `TestAPurgeSurvivesAnErrorAtEveryRead` and `TestAPurgeSurvivesAFullDiskAtEveryWrite`. |
| LG 10 | A scrub's false alarm | fixed | It showed: `TestScrubOfASharedLogThatIsOpenedAgainFindsNothing`. |
| LG 11 | A second `damaged-log` deletes the first | fixed | It showed: `TestALogThatStaysClosedIsSalvagedAfterLaterDamages`. |
| OP 1 | `cluster refuse` gives a false reason | fixed | `TestARefusalThatComesTooEarlyDoesNotBlameTheDirectory`. |
| OP 2 | A removed node exits with 1 | fixed | `TestARemovedNodeThatIsStartedAgainEndsWithoutAFailure`. |
| OP 3 | Doubt after a power cut | refuted | In five rounds on real processes with 36 partitions, two of five nodes were killed just after `cluster wait`. No group stopped, and no such doubt was logged. |
| OP 4 | Slow hand-overs around a cut link | fixed | `TestManyLeadsGoAroundACutLinkAtOnce`. |
| OP 5 | A quarantine names the wrong item | fixed | The description is now cleared before the item changes: `TestADeathBetweenTwoItemsLeavesNoDescriptionOfTheWrongOne`. |
| OP 6 | A join goes through one host | fixed | It showed on real processes: `TestANodeJoinsThoughOnlyOneOfTheDirectorysHostsReachesIt`. |
| OP 7 | No gossip without dials | open | **Read:** such a node still learns no layout. Since OP8's fix it loses its leads, so it holds up no move. |
| OP 8 | Vouches and recoveries take no detour | fixed | `TestAVouchForAllGoesAroundACutLink`, `TestARecoveryReachesItsHeirAroundACutLink`. |
| OP 9 | Given-up writes behind the log | fixed | It showed as LD15. |
| OP 10 | An add and a removal double a zone | fixed | By OP1's fix: `TestARemovalWaitsForANewNeighbourThatHasNotBeenHeard`. |
| OP 11 | A node without a zone | fixed | `TestANodeWithoutAZoneJoinsNoClusterThatIsSpreadOverZones`. |
| OP 12 | Five replicas leave a majority in a zone | fixed | `TestADrainThatLeavesMostOfFiveReplicasInOneZoneNeedsForce`. |
| OP 13 | A wipe during a removal | refuted | On real processes the node was removed, as the operator had asked, and nothing was lost. |
| OP 14 | A small target holds up a drain | fixed | **Read:** a node declines a snapshot that cannot fit before any copy, so the count runs: `TestOnlyASnapshotThatCannotFitIsDeclined`. |
| PT 1 | A hint that does not resolve | fixed | It showed as LD1. |
| PT 2 | A call 2.2 s after its terminate | fixed | **Read:** by GO15's fix, and [one more gap](a-frozen-node-cleared-a-python-call.md) is closed. It was not reproduced on processes. |
| PT 3 | A failure with over 64 codes | fixed | It showed as LD10. |
| PT 4 | A text of 5,000 brackets | fixed | It showed as LD17, and was run again. |
| PT 5 | A redrive with a token that only reads | no fix | **Read:** none is needed, since nothing changes and it tells only what the token may read. |
| PT 6 | The recorder's false complaints | no fix | **Read:** the fault is in an outside checker, which compares JSON as text. |
| PT 7 | `from_thread` is not ended | fixed | **Read.** It was not tried under an outage. |
| PT 8 | Code never gives the event loop back | fixed | [It showed](python-without-a-thread-or-its-loop.md). A hang within one call into C is left. |
| PT 9 | A thread cannot be started | fixed | [It showed](python-without-a-thread-or-its-loop.md), for jobs too. |
| PT 10 | A condition leaves in the clear | fixed | It showed as LD2. |
| PT 11 | A codec's error replaces a message | fixed | It showed as CN1. |
| PT 12 | `ContinueAsNew` during an eviction | fixed | **Read:** every exception is now caught there. |
| PT 13 | 8,000 parked pops | refuted | Beside them, a handler of 8 s kept its lease of 3 s, and one pop got its job. A push took 2.4 s, which concerns speed. |
| PT 14 | No room for a run's reads | fixed | `TestACommitMayReadMoreThanItsNodeCanKeep`. |
| PT 15 | PT25 with real replays | refuted | 150 waiting runs whose replays took 12 s in all were each replayed once, and completed. |
| PT 16 | Python 3.12 and later | fixed | It showed as CX5. All of the SDK's tests now pass on 3.14. uvloop was not tried. |
| PT 17 | Workers of several languages | open | **Read:** the conformance suite has a worker of one language take over from a killed one of another. They were not run side by side under faults. |
| PT 18 | Recoveries and long outages | open | **Read:** the conformance suite takes Python through a recovery and a restore. No vouch, and no outage of over ten minutes, was run. |
| RC 1 | A visit outlives a terminate | open | It is within the exception for a step on its way. [A fix was taken back](leads-in-workflows.md). |
| RC 2 | A refused update applies from an earlier copy | open | It showed as LD4, whose check holds. A hang-up that never reaches the node is left. |
| RC 3 | An empty discard stores no reply | refuted | A delayed discard by id got the stored answer. A discard of all was only **read**. |
| RC 4 | RC6 elsewhere | fixed | **Read:** all of them pass through `settle`, where the fix of RC6 bounds the time, after a pause too. |
| RC 5 | RC2 elsewhere | fixed | It showed for a bulk action, in Go and TypeScript: `TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps`. The fix of RC2 covered the rest. |
| RC 6 | RC3 with a slow network | open | It showed: 100 reads over 20 ms use up a time-out of 1 s, since the first 10 ms of each request count, as the manual says. |
| RC 7 | Bulk actions ignore `Idempotency-Key` | fixed | It showed as IF7. **Read:** they now refuse it. |
| RC 8 | Starved TypeScript workers | open | The seed ran once more, on three crowded cores. Its check named no unfinished run, but 3 of 222 requests or first steps missed the demand for service during a lasting fault. The round broke off at its restore. |
| RC 9 | A run of `verify` made no split | refuted | **Read:** `split` declines at 12 partitions, by `maxPartitions`. |
| RC 10 | Records that are missing | open | **Read:** it names gaps in a recorder's load, and no fault. None was added. |
| ST 1 | A client's waits keep out its writes | open | It showed: `TestAClientsWaitsDoNotKeepOutItsWrites`. No fix was tried. Waits would need a connection of their own. |
| ST 2 | Abandoned waits stay parked | fixed | It showed. For Go: `TestWaitsThatAClientHasGivenUpDoNotStayParked`. TypeScript withdraws none. |
| ST 3 | ST2 in Python and over HTTP | fixed | Waiters have a test, and a remote worker was only **read**. Neither was run on processes. |
| ST 4 | ST1 for commits, replays and consumers | fixed | It showed for code between steps: `TestNoReplayBeginsWhileTheProcessorsAreBehind`. Commits and consumers held for a minute. Half an hour was not tried. |
| ST 5 | A flood of large steps costs leases | open | It did not show with 1,500 steps of 200 kB: no lease was lost, and 200 calls began once each. The full 6,000 were not tried. |
| ST 6 | No follower after a power cut | refuted | One lighter run, of six nodes and 24 partitions on four crowded cores, passed its audit after a power cut of all leaders and a wipe. |
| ST 7 | Elections without end on starved cores | open | Three overloaded nodes on one core had at most two elections for each partition in 150 s, with two splits, but had not drained. That concerns speed. Limits and counts were not played. |
| ST 8 | Relay batches take a whole route | open | **Read:** `route.hasRoom` still keeps room back only from clients, so their calls can be refused as overloaded beside a slow partition. It was not run. |
| ST 9 | Many small files | open | As LG 3, whose runs had eight splits and 1.4 GB on a node of 512 MiB. |
| ST 10 | Each write wakes each watch | open | It concerns speed. **Read:** a namespace's watches still share one topic. |
| TS 1 | A long outage ends a consumer | fixed | [It showed](typescript-after-a-long-outage-and-typos-in-groups.md) with an injected error. No real outage was run. |
| TS 2 | An election during a stop drops acks | refuted | With each of three nodes paused for 3 s during a stop, every SDK's ack applied. |
| TS 3 | A failover during a block costs the lease | fixed | [It showed](an-outage-during-a-block-cost-the-lease.md) with an outage of 6.5 s. |
| TS 4 | Details that do not decode fail a run | fixed | [It showed](typescript-endings-had-no-one-place.md). |
| TS 5 | A process outlives its `close` | fixed | [It showed](typescript-promises-that-never-settle.md). |
| TS 6 | A step's name is put off for good | fixed | [It showed](typescript-promises-that-never-settle.md). |
| TS 7 | A handler that acks its job is aborted | fixed | [It showed](a-handler-was-canceled-after-its-own-ack.md) in all three SDKs. |
| TS 8 | A bug inside another error ends the run | fixed | [For an `AggregateError`](typescript-after-a-long-outage-and-typos-in-groups.md). A `cause` counts as wrapped on purpose. |
| TS 9 | A stale sync gives up a stream | refuted | **Read:** only a stopping member's sync frees a stream that it does not list, and such a member begins no record. |
| TS 10 | A swap encodes its value again | fixed | [It showed](a-typescript-swap-stored-a-later-value.md) after an injected conflict. |
| TS 11 | Twins of GO6, GO14, GO17 and PT19 | open | [The first two showed](GO6-GO14-in-typescript-and-python.md), and are fixed but for the unknown fields of inner objects that are copied, and for SY6. GO17's was fixed before. **Read:** the cluster now knows a repeat with other escapes. |
| TS 12 | Secured clusters, versions and recoveries | open | The conformance suite has tokens, mixed versions, restores and recoveries for TypeScript. A trial with a codec and with one route under lost replies was cut short, and has no verdict. |
| US 1 | A codec that is turned on later | open | It showed as CB3, and is fixed in part: "a starts repeat is known after a codec is turned on" (a test until format 13). |
| US 2 | A delayed run's fork begins at once | fixed | For a paused source: `TestTheForkOfADelayedRunKeepsTheDelay`. A terminate ends the delay. |
| US 3 | Later jobs see an `AsyncLocalStorage` | fixed | [It showed](typescript-endings-had-no-one-place.md). |
| US 4 | TypeScript ignores unknown options | fixed | It showed as LD8. |
| US 5 | Python's booking with three legs | fixed | [It showed](a-booking-with-three-legs.md), in TypeScript too. |
| US 6 | Children's ids after a continue-as-new | fixed | **Read:** a taken id is rightly refused. The guide's advice was wrong, and is corrected. |
| US 7 | The transfer's check of its payee | fixed | [It showed](a-transfer-to-a-full-account.md). |
| US 8 | A panic in a group's handler | fixed | With US7 and US8, whose test passes. |
| US 9 | A record that does not decode | open | It showed. Go's error names the offset, and nothing is skipped, but a sound stream gained under one record for each restart. To pass one record would be a feature. |
| US 10 | An undelivered write's payload | a feature | Run in Python: the payload has the whole write as protobuf, as the guide says, so nothing is lost. Python and TypeScript have no public decoder for it. |
| US 11 | A hung handler keeps its lease | a feature | **Read:** a handler has no time-out. `queue leased` shows the job, and `queue end-lease` frees it. |
| US 12 | A block beside a busy sibling | fixed | **Read:** by US6's fix. |
| US 13 | A revoked token while a call hangs | refuted | On a secured cluster, the worker of each SDK reported it within about a second. |
| WF 1 | A cancel swallows a signal | fixed | `TestACancelListsTheSignalThatItKeptTheRunFromActingOn`. |
| WF 2 | A fork drops its job's room | fixed | `TestAForkKeepsItsJobsRoom`. |
| WF 3 | A keyed signal costs more with each key | open | It concerns speed. |
| WF 4 | A decided child drops a termination | fixed | It showed as LD12, whose check holds. |
| WF 5 | A new parent overtakes terminations | open | **Read:** orders still go out in batches, so a new parent can meet an old child. Its wait then fails, and gives no wrong result. |
| WF 6 | `SharesLimit` outlives its rival | fixed | For a run's own children: `TestCompensationsKeepTheRoomOnceTheRivalHasEnded`. A rival further below is still remembered. |
| WF 7 | One count for all of a run's races | fixed | `TestOnlyItsOwnRaceWaitsForALosersChild`. |
| WF 8 | A released run is not unsettled | fixed | It showed as LD11. |
| WF 9 | A fork of a run from before its limit | fixed | **Read:** a held run now tells its followers, whatever was predicted (WF7). |
| WF 10 | A fork of a canceled, paused run | fixed | For copied children: `TestAForkCannotCountOnAChildThatItsSourceHasCanceled`. |
| WF 11 | A circle's follower keeps its entry | fixed | `TestFollowersThatWereRefusedAsACircleTakeNoRoom`. |
| WF 12 | An interval with two spaces | fixed | It showed as LD7: `TestAnIntervalWithAFractionIsRefusedHoweverItIsSpaced`. |
| WF 13 | Wrong clocks, cold disks, codecs, other SDKs | not tried | It names areas, and no fault. Later tests of clocks, codecs and the other SDKs have their own ids. |
| review | A move deletes a rival history's folder | fixed | Except under a leader of format 9: `TestARivalOfTheSameEraKeepsItsFolderWhenItIsMovedAway`. |
| review | Retries of a closed replica refuse a recovery | open | **Read:** it does for about a second in 20. Nothing changes, and it can be run again. |
| caveat | Backups share files | fixed | None shares with the one before it: `TestOneBadSectorSparesOneOfAnyTwoBackupsInARow`. |
| caveat | A restore applies the retention at once | fixed | For the cluster's retentions, which wait up to 10 minutes: `TestAfterARestoreThereIsTimeToRaiseARetention`. TTLs and a stream's own retention do not wait. |
| caveat | One replica cannot notice an old disk | no fix | **Read:** a lone disk has nothing to be compared with. An old manifest is now noticed (KN3). |
| caveat | A schedule skips missed starts | fixed | KN8. |
| caveat | Retention does not wait for readers | a feature | It deletes only what an operator has said that it may, and a reader that it overtakes gets an error. |
| caveat | A plain put erases fields, and a missing one is zero | open | The second is KN16. The first was not tried. |
| caveat | A second signal under a used key is dropped | fixed | KN2. |
| caveat | A refused bulk signal is only counted, and a loser keeps its signal | open | The first is fixed: `TestABulkSignalThatARunRefusesIsListed`. The second is what is left of KN1. |
| caveat | `Limits/Set` with no bound removes the limit | open | **Read:** it still does, as the released manual says. |
| caveat | A recovery keeps unconfirmed entries | no fix | **Read:** KN81. |
| caveat | Three kinds of loss pause nothing | no fix | **Read:** no surviving disk names those steps (KN81). |
| caveat | `workflow release` releases all runs | no fix | **Read:** that is the promise D209, and only the operator knows what a service has seen. |
| caveat | A run that is started again has new keys | open | KN11. |
| caveat | A call of over five minutes is cut off | open | KN9. |
| caveat | A write applies again once its key is a day old | no fix | **Read:** KN88. |
| caveat | An await gives a later run's result | fixed | KN91. |
| caveat | A popped job is checked only once | fixed | KN15. |
| caveat | An SDK of format 1 is let in | fixed | KN20, from the raise to 12. |
| caveat | A snapshot with memory passes for a current disk | no fix | **Read:** KN84. |
| caveat | The raise changes what children do | no fix | **Read:** that is the fix of KN13, and the changelog has the upgrade step. |
| caveat | Disks and backups are not encrypted | a feature | As KN47. |
| caveat | A node without `--certs` serves every local user | a feature | See KN48. |
| caveat | A revoked token works again, and tokens never expire | open | KN44. Tokens still have no default expiry. |
| caveat | An operator's certificate cannot be revoked | a feature | KN45. |
| caveat | A lease's secret is in the history | refuted | See KN48. |
| caveat | Others can see `--token`, and Prometheus has no password | a feature | See KN48. `$KEELSON_TOKEN` shows nowhere. |
| caveat | Dependencies were never checked | open | KN43. |
| caveat | Memory and disk have no stated bound | open | KN32 and KN42. |

## From format 13

These are not in the counts above.

| what | verdict | evidence |
|---|---|---|
| In [one run](../runs/stalls-of-failover.md) of `failover.json`, partitions stalled for up to 755 ms outside any fault | open, as a measurement | No cause was found in the product, so there is nothing to test. Three shorter runs had no gap over 487 ms, and `c0b31c01` has stalls outside faults too. The signs point to a machine that was short of cores, and do not prove it. |
| Runs that read a dead partition [take room in the window](bursts-under-test.md) for up to 500 ms | a limit, which the manual states | The leader hears of no read, so such a run looks like one whose step is about to come. Those must take room (`TestRunsTakeRoomWhileTheirWorkersAreOnTheirWayBack`), and lose it in time (`TestRunsThatDoNotComeBackLoseTheirRoom`). To tell them apart, workers would need a new message. |
