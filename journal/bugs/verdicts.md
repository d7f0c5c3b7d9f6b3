# A verdict on each known item, lead and caveat of format 9

A review of the release of format 9 listed 92 known items (KN) and 28 caveats of the manual. Independent tests of that release left
leads, which are named by the test's letters and a number after a space. An id without a space is a bug, and is in
[the index](README.md) or among [the open ones](open.md), where its test is named if it has one.

An item that is fixed only in part is *open*. *No fix* means that two stories look alike to the system, and *a feature* that the
remedy would be one. **Read** marks a verdict that rests only on reading or reasoning, with no run of the item's own case.
*Not tried* says nothing about whether the fault is real. Some of those leads would mean lost data or a wrong answer.

| item | what | verdict | evidence |
|---|---|---|---|
| KN1 | A race swallows its losers' signals | open | Mostly fixed. A second wait for the same name cannot be told from a watchdog: `TestALoserListsTheFirstOfTwoPayments`. |
| KN2 | A used key with another payload is dropped | fixed | [It is refused](KN2-a-used-key-with-another-payload.md). |
| KN3 | An old manifest hides a log's end | fixed | `TestAnOldManifestIsNoticed`. |
| KN4 | `stream consume` skips records | open | Nothing was tried for sockets and macOS. **Read:** there is no fix behind a filter, since one that drops a line looks like one that loses it. |
| KN5 | Older code erases a zero field of an input | fixed | [The run is blocked](KN5-older-code-erases-a-zero-field.md). |
| KN6 | One damaged record costs all busy replicas | fixed | `TestADamagedManifestCostsNoLog`, `TestADamagedEndTouchesOnlyTheLogsOfItsWrites`. A last write whose headers have all rotted has no fix. |
| KN7 | Unseen jobs lose attempts | open | Fixed for outages in Go and TypeScript. A client that dies with the answer still costs an attempt, and Python's part is not begun. |
| KN8 | A schedule drops missed starts | fixed | [It makes up all](KN8-missed-starts.md). |
| KN9 | A slow call is made twice | open | The late success is recorded. The second attempt still begins, as its check shows. |
| KN10 | `MaxAttempts: 1` is not at most once | not tried | |
| KN11 | New keys after a loss | open | Most such runs are paused. Three cases are left, of which `TestALoopFarBelowAReleasedRunIsPausedOverNewKeys` shows one. |
| KN12 | A parent refunds while its child's fork pays | fixed | [The fork is adopted or paused](WF18-KN12-KN13-forks-outside-their-scope.md). |
| KN13 | Older children outlive their parents | open | Fixed from the raise to 10, but for the children of a middle generation. It has a check. |
| KN14 | Continue-as-new drops compensations | fixed | They are listed if the run fails or is canceled, and are still not done: `TestCompensationsThatAContinueDroppedAreListedIfTheRunFails`. |
| KN15 | Later calls are made for a lost job | fixed | `TestNoLaterCallBeginsForAJobThatAnotherConsumerHasHadMeanwhile`. A step that writes a payload still ends the checks. |
| KN16 | A misspelled field reads as zero | open | A check of near spellings set a sound signal aside, and was taken back: `TestARenamedFieldDoesNotReadAsZero`. |
| KN17 | A change without a version goes unnoticed | fixed | `TestAParentThatHasFailedAndCanceledItsChildGoesForwardNoMore`, and its check holds. |
| KN18 | A refused step comes back | open | Its check holds since OT4's fix. It is left while no replica of home that knows of the refusal answers. |
| KN19 | A TTL of 0 makes a key permanent | fixed | `TestATTLThatComesToZeroIsRefusedAndTheKeyStillExpires`. A put without a TTL still clears the expiry, as documented. |
| KN20 | An SDK of format 1 is let in | fixed | From the raise to 10: `TestAfterTheRaiseAnSDKThatStatesNoRevisionIsRefused`. |
| KN21 | Old bugs before the raise | open | Bounds still drop each other at format 5, as its check shows, and no fix was tried. **Read:** the schedule is mended in format 10. |
| KN22 | A key is read after its TTL and a sleep | fixed | `TestAKeyIsNotReadJustAfterASleepOfTheLeaderWithTheSlowClock`. |
| KN23 | A deposed leader's numbers meet its successor's | open | The first entry is fixed. The bound is not proved, and a further fix was taken back. |
| KN24 | Shown times are far behind | no fix | **Read:** two clocks that disagree look the same in both stories. `TestLogTimeKeepsUpAfterAnOutageBesideASlowClock` shows it. A backup's time was not tried again. |
| KN25 | Collapse when state outgrows memory | open | A scaled run on starved cores stayed far behind, and lost leases. |
| KN26 | Limits deadlock sound runs | open | Two limits and late limits are fixed. A wait for a signal is left: `TestAParentThatWaitsForItsHeldChildsSignalMakesRoom`. |
| KN27 | Two kills quarantine a sound replica | open | It reopens once a peer has applied the entry. A lone one does not: `TestTwoKillsWithinASoundEntryBeginNoQuarantine`. |
| KN28 | A large fan-out blocks | open | Children are fixed, and signals are left: `TestParallelWaitsTakeLargeSignals`. |
| KN29 | A slow transaction never commits | open | Longer turns stalled a backlog in the simulator, and were taken back: `TestATransactionEndsBesidePlainPuts`. |
| KN30 | A crowd of swaps takes minutes | open | It is slow, and ends: `TestACrowdOfStepsThatLookUpOneKeyEnds`. |
| KN31 | Logs have no bound for a node | open | They have one: `TestANodesLogsShareABudgetThatShrinksAsItsDiskFills`. Placement still ignores room, which delays a move. |
| KN32 | A node's memory is not bounded | open | Three leaks are fixed. `--memory` is no hard bound, and no container's limit was tried. |
| KN33 | A wave after an outage drains slowly | not tried | |
| KN34 | Innocent runs are paused | open | `TestARunIsNotPausedForWorkersThatWereOnlyCutOff`. No fix was tried. |
| KN35 | One entry steps over a split's other half | open | `TestABulkActionDoesNotHoldUpAHalfOfALopsidedSplit`. No fix was tried. |
| KN36 | A leader with lossy links keeps the lead | open | `TestALeaderWithLossyLinksHandsOver`. No fix was tried. |
| KN37 | A second `stream consume --limit` hangs | open | **Read.** No fix was tried. |
| KN38 | A change of members waits for its flush | not tried | |
| KN39 | Sound groups wait after a power cut | open | `TestASoundSiteGoesOnAfterAPowerCutThoughItsStepsHomeIsDown` shows the first case. The others were not tried. |
| KN40 | A very large partition cannot be rebuilt | fixed | `TestASnapshotWithMoreFilesThanFitInAMessageComesInPages`, with a limit of eight files. No terabyte was tried. |
| KN41 | Workers lose leases or fill up | open | [Two copies of the SDK](KN41-two-copies-of-the-sdk.md) are fixed. The starved process was not tried. |
| KN42 | One token takes the cluster down | a feature | Disks no longer fill to a halt. One namespace can get all writes refused, as its check shows, and that needs quotas. |
| KN43 | Dependencies were never checked | not tried | The database of vulnerabilities could not be reached. |
| KN44 | A revoked token works again | fixed | For [a restore and a node that starts](KN44-a-revoked-token-worked-again.md). **Read:** there is no fix for a node that reaches nobody, or a recovery without the revocation. |
| KN45 | An operator's certificate cannot be revoked | a feature | It needs a new kind of revocation. |
| KN46 | A stolen token's tokens survive it | a feature | It needs a new kind of revocation. |
| KN47 | A codec accepts plain values | a feature | It needs a strict mode. |
| KN48 | Smaller leaks | not tried | **Read:** using the lease in a history needs the right to write, which can pop and ack anyway. The rest need no default changed. |
| KN49 | A backlog has no bound | not tried | |
| KN50 | A limit is not always a bound | open | Runs are counted again after a recovery. Earlier work is not: `TestALimitCountsTheRunsThatBeganBeforeIt`. |
| KN51 | A call begins after a cancel | no fix | **Read:** a worker can stall after its last check, so only an order that waits for calls could close it. `TestNoCallActsAfterItsRunsTerminateHasReturned` shows it. |
| KN52 | Python's takeover takes ten seconds | open | **Read.** No fix was tried. |
| KN53 | One clock holds up a channel | open | `TestAKeyThatMayHaveExpiredHoldsUpNoWriteToAnother`. No fix was tried, since setting the write aside breaks an outbox's order. |
| KN54 | One partition disturbs others on a link | not tried | It was never reproduced. |
| KN55 | Smaller promises | open | **Read.** No fix was tried. |
| KN56 | `cold.json` failed its audit | open | `tidewell bench --drain` now exists. The full load was not run again. |
| KN57 | Timers fired early on six machines | not tried | With one clock, none of 47,040 timers was early. **Read:** skew would explain it. Several clocks were not tried, and the audit is unchanged. |
| KN58 | Seeds failed with bounded backlogs | not tried | |
| KN59 | A run began one step 90 times | not tried | |
| KN60 | A record was not linearizable | refuted | As far as a new record can: it passed whole, and failed at 30 of 50 random cuts. The checker is unchanged. |
| KN61 | Chaos seeds fail on crowded cores | not tried | |
| KN62 | A stall after the raise | not tried | |
| KN63 | `failover.json` once did not recover | not tried | |
| KN64 | Clients leave sound links | not tried | |
| KN65 | A blocked run did not go on | not tried | |
| KN66 | Older sightings | not tried | |
| KN67 | Two tests lost leases in CI | not tried | |
| KN68 | `make stress` was not run | not tried | |
| KN69 | Tests fail on a crowded machine | not tried | |
| KN70 | Tests try again until they pass | not tried | |
| KN71 | A test avoids the order that failed | fixed | `TestARunThatMeetsALimitIsCompensated` plays any order again. |
| KN72 | The simulator's limit was raised | not tried | |
| KN73 | A test of a split avoids its failing case | not tried | |
| KN74 | Three tests are left out of the race stage | not tried | They still are. |
| KN75 | Much has no verdict from outside | not tried | |
| KN76 | The conformance suite got lighter | not tried | |
| KN77 | The second recorder has excuses | not tried | |
| KN78 | `verify` and the fuzzer have excuses | not tried | |
| KN79 | Tests were weakened with their promises | not tried | KN20 now has a test of its own. |
| KN80 | The simulator demands less | not tried | |
| KN81 | A recovery loses acknowledged writes | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN82 | A frozen worker runs a recorded step | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN83 | A rebooted majority waits for a vouch | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN84 | Some old disks cannot be recognised | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN85 | A majority that was given up serves | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN86 | Wrong clocks that nothing outvotes | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN87 | A released call has another's key | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN88 | A repeat after its key is forgotten | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN89 | An offset without its epoch | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN90 | A disk fills while the directory is away | no fix | **Read:** the argument is from format 9, and was not examined again. |
| KN91 | An await gives a later run's result | fixed | `TestAnAwaitThatComesBeforeAnyRunGivesTheFirst`. |
| KN92 | A large write holds up a narrow link | not tried | |
| BU 1 | Longer numbers move a continue-as-new | open | It showed as LD5, and is paused now, but for KN11's longer generation. |
| BU 2 | BU1 and BU2 after a vouch | open | It showed. **Read:** it is paused now, but for KN11's longer generation. |
| BU 3 | A release hides a recovery's warning | fixed | It showed as LD14, whose check holds. |
| BU 4 | A cancel decides a doubt | fixed | It showed as LD6, whose check holds. |
| BU 5 | An interval in a backup of format 5 | fixed | It showed as LD16, whose check holds. |
| BU 6 | A restored partition never leaps | fixed | It showed as LD13. |
| BU 7 | A fork of format 1 drops a cancel | refuted | A restored fork passed the cancel on. |
| BU 8 | Failed cuts use up the copies | not tried | |
| BU 9 | A staged copy is checked once | refuted | As a wrong answer: the founding fails. Its repeat does not send the damaged file again. |
| BU 10 | A damaged block stops all restored replicas | not tried | |
| BU 11 | A large backup of format 1 | not tried | |
| BU 12 | `debug state` refuses a backup of format 1 | not tried | It was seen once. |
| CO 1 | Two copies claim one incarnation | fixed | It showed as OT7. |
| CO 2 | A leader's large packets are dropped | not tried | It was seen once, and is a relative of KN36. |
| CO 3 | Frozen lone replicas wake | fixed | It showed as CR1 and ND3, whose checks hold. CR1 is left for a process that is only cut off. |
| CO 4 | Calls name no node | fixed | It showed as OT3. `HandOver` was not checked. |
| CO 5 | Dials outlive their requests | open | It was seen once. **Read:** a plain dial still has only the kernel's time-out. |
| CO 6 | A name's first address is paused | fixed | It showed as CN2. |
| CO 7 | An old cluster absorbs a new one | not tried | The fixes of CO5 and CR7 changed that code. |
| CO 8 | 24 s to settle under a partial cut | not tried | It was seen once. |
| CO 9 | `Keelson-Session` grows too long | not tried | |
| CO 10 | Very late copies, clocks, Pebble | not tried | |
| CO 11 | A key was read 300 ms after its TTL | not tried | The lead itself finds it within the allowance for lag. |
| DV 1 | Pushes crawl after a lopsided split | not tried | It was seen once, and concerns speed. |
| DV 2 | An unfinished pop starves polls | fixed | **Read:** by DV4's fix. |
| DV 3 | A rare poller under a limit | not tried | |
| DV 4 | One flow's backlog delays others | not tried | |
| DV 5 | A writer outruns the sweep's scout | not tried | |
| DV 6 | Heads of streams are never deleted | not tried | |
| DV 7 | An idle partition's chores are slow | not tried | |
| DV 8 | A lowered retention after a raise | fixed | **Read:** by DV6's fix. |
| DV 9 | A pop by route scrambles a queue's order | not tried | |
| DV 10 | Limits through a vouch or a restore | not tried | |
| GO 1 | Siblings commit before a block | fixed | It showed as LD18. |
| GO 2 | One step runs in two workers | not tried | It did not show in 104 runs, which settles nothing. |
| GO 3 | Confirming reads has no bound | open | **Read:** it still waits on the run's context, which costs time and no data. |
| GO 4 | A stopping worker claims its own runs | not tried | |
| GO 5 | A version's answer after a pause | not tried | |
| GO 6 | A swap by value after a carried field | fixed | `TestNewerCodeCanSwapByValueAfterOlderCodeHasCarriedItsField`. |
| GO 7 | A failure as ciphertext | fixed | It showed as LD3. |
| GO 8 | A push draws a dead partition | not tried | No promise covers it. |
| GO 9 | `keelsontest`'s clock does not skip | not tried | |
| GO 10 | Twins in the other SDKs | not tried | Only [some in TypeScript](twins-in-typescript.md) were, and GO26's. |
| IF 1 | A hung call stops a Python worker | not tried | |
| IF 2 | A large answer on a small node | fixed | `TestOneLargeAnswerAtATimePassesAPoolFullOfWaits`. It was not run on processes. |
| IF 3 | Crashes from replies of another shape | not tried | |
| IF 4 | Unconfirmed reads in Go and TypeScript | not tried | |
| IF 5 | A revoked token over a thin link or gRPC | not tried | |
| IF 6 | Default memory, and a container's limit | not tried | |
| IF 7 | Canceled waits | not tried | |
| IF 8 | `Keelson-Session` grows too long | not tried | |
| IF 9 | Names accept control characters | not tried | It was seen once. |
| IF 10 | Reflection outlasts a revocation | not tried | It was seen once. |
| IF 11 | The console trims a namespace | not tried | |
| LD 1 | Old disks serve despite a later leader | open | It showed as OT4, whose check holds. A partition that is down is not waited for. |
| LD 2 | LD13 after a plain power cut | not tried | |
| LD 3 | A cancel ends other pauses | not tried | |
| LD 4 | LD1 at a replay | not tried | |
| LD 5 | Leads of the other tests | not tried | Each has its own row. |
| LG 1 | A start under a container's limit | not tried | LG4 is fixed, but no limit was set. |
| LG 2 | LG1 spreads to other replicas | not tried | It showed once before LG1's fix, and was not run since. |
| LG 3 | State takes too many open files | not tried | |
| LG 4 | Two passing read errors | fixed | It showed as OT6. |
| LG 5 | A stray name replaces the state | fixed | It showed as LD9. |
| LG 6 | Partial segments pile up | fixed | `TestSegmentsThatAFullDiskCutShortDoNotPileUp`. |
| LG 7 | The scrub skips the spare | not tried | |
| LG 8 | A snapshot passes a fork | not tried | |
| LG 9 | The collector under disk errors | not tried | |
| LG 10 | A scrub's false alarm | not tried | |
| LG 11 | A second `damaged-log` deletes the first | open | It showed once. **Read:** it still does, if damage comes twice while a replica stays closed. |
| OP 1 | `cluster refuse` gives a false reason | fixed | `TestARefusalThatComesTooEarlyDoesNotBlameTheDirectory`. |
| OP 2 | A removed node exits with 1 | open | It was seen once. **Read:** it still does at a start. |
| OP 3 | Doubt after a power cut | not tried | |
| OP 4 | Slow hand-overs around a cut link | not tried | |
| OP 5 | A quarantine names the wrong item | not tried | |
| OP 6 | A join goes through one host | not tried | |
| OP 7 | No gossip without dials | not tried | Such a node now loses its leads (OP8). |
| OP 8 | Vouches and recoveries take no detour | fixed | `TestAVouchForAllGoesAroundACutLink`, `TestARecoveryReachesItsHeirAroundACutLink`. |
| OP 9 | Given-up writes behind the log | fixed | It showed as LD15. |
| OP 10 | An add and a removal double a zone | not tried | It was seen before OP1's fix. See UP3. |
| OP 11 | A node without a zone | not tried | |
| OP 12 | Five replicas leave a majority in a zone | not tried | |
| OP 13 | A wipe during a removal | not tried | |
| OP 14 | A small target holds up a drain | not tried | |
| PT 1 | A hint that does not resolve | fixed | It showed as LD1. |
| PT 2 | A call 2.2 s after its terminate | not tried | It was seen once. |
| PT 3 | A failure with over 64 codes | fixed | It showed as LD10. |
| PT 4 | A text of 5,000 brackets | fixed | It showed as LD17, and was run again. |
| PT 5 | A redrive with a token that only reads | no fix | **Read:** none is needed, since nothing changes and it tells only what the token may read. |
| PT 6 | The recorder's false complaints | not tried | |
| PT 7 | `from_thread` is not ended | fixed | **Read.** It was not tried under an outage. |
| PT 8 | Code never gives the event loop back | not tried | |
| PT 9 | A thread cannot be started | not tried | |
| PT 10 | A condition leaves in the clear | fixed | It showed as LD2. |
| PT 11 | A codec's error replaces a message | fixed | It showed as CN1. |
| PT 12 | `ContinueAsNew` during an eviction | fixed | **Read:** every exception is now caught there. |
| PT 13 | 8,000 parked pops | not tried | |
| PT 14 | No room for a run's reads | open | It is what is left of PT10. |
| PT 15 | PT25 with real replays | not tried | |
| PT 16 | Python 3.12 and later | not tried | Only a few tests ran there. |
| PT 17 | Workers of several languages | not tried | |
| PT 18 | Recoveries and long outages | not tried | |
| RC 1 | A visit outlives a terminate | not tried | It showed, within the exception for a step on its way. No fix was tried. |
| RC 2 | A refused update applies from an earlier copy | open | It showed as LD4, whose check holds. A hang-up that never reaches the node is left. |
| RC 3 | An empty discard stores no reply | refuted | A delayed discard by id got the stored answer. A discard of all was only **read**. |
| RC 4 | RC6 elsewhere | not tried | |
| RC 5 | RC2 elsewhere | not tried | |
| RC 6 | RC3 with a slow network | not tried | |
| RC 7 | Bulk actions ignore `Idempotency-Key` | fixed | It showed as IF7. **Read:** they now refuse it. |
| RC 8 | Starved TypeScript workers | not tried | It may be KN41. |
| RC 9 | A run of `verify` made no split | not tried | |
| RC 10 | Records that are missing | not tried | |
| ST 1 | A client's waits keep out its writes | not tried | It was seen, and ST2's fix does not cover it. |
| ST 2 | Abandoned waits stay parked | not tried | |
| ST 3 | ST2 in Python and over HTTP | fixed | Waiters have a test, and a remote worker was only **read**. Neither was run on processes. |
| ST 4 | ST1 for commits, replays and consumers | not tried | |
| ST 5 | A flood of large steps costs leases | not tried | It was seen once. |
| ST 6 | No follower after a power cut | not tried | It was seen once. |
| ST 7 | Elections without end on starved cores | not tried | It was seen once. |
| ST 8 | Relay batches take a whole route | not tried | |
| ST 9 | Many small files | not tried | |
| ST 10 | Each write wakes each watch | not tried | |
| TS 1 | A long outage ends a consumer | fixed | [It showed](typescript-after-a-long-outage-and-typos-in-groups.md) with an injected error. No real outage was run. |
| TS 2 | An election during a stop drops acks | not tried | **Read:** TS4's fix gives an ack the stop's whole time-out. |
| TS 3 | A failover during a block costs the lease | not tried | The code is as the lead says. |
| TS 4 | Details that do not decode fail a run | not tried | The code is as the lead says. |
| TS 5 | A process outlives its `close` | not tried | |
| TS 6 | A step's name is put off for good | not tried | |
| TS 7 | A handler that acks its job is aborted | not tried | The code is as the lead says. |
| TS 8 | A bug inside another error ends the run | fixed | [For an `AggregateError`](typescript-after-a-long-outage-and-typos-in-groups.md). A `cause` counts as wrapped on purpose. |
| TS 9 | A stale sync gives up a stream | not tried | |
| TS 10 | A swap encodes its value again | fixed | [It showed](a-typescript-swap-stored-a-later-value.md) after an injected conflict. |
| TS 11 | Twins of GO6, GO14, GO17 and PT19 | not tried | GO17's is fixed. |
| TS 12 | Secured clusters, versions and recoveries | not tried | |
| US 1 | A codec that is turned on later | open | It showed as CB3, and is fixed in part: `TestAStartsRepeatIsKnownAfterACodecIsTurnedOn`. |
| US 2 | A delayed run's fork begins at once | not tried | It showed, and breaks no clear promise. No fix was tried. |
| US 3 | Later jobs see an `AsyncLocalStorage` | not tried | |
| US 4 | TypeScript ignores unknown options | fixed | It showed as LD8. |
| US 5 | Python's booking with three legs | not tried | |
| US 6 | Children's ids after a continue-as-new | not tried | |
| US 7 | The transfer's check of its payee | open | Run on keys: a read passes values that an add refuses. |
| US 8 | A panic in a group's handler | fixed | With US7 and US8, whose test passes. |
| US 9 | A record that does not decode | not tried | |
| US 10 | An undelivered write's payload | not tried | |
| US 11 | A hung handler keeps its lease | not tried | |
| US 12 | A block beside a busy sibling | fixed | **Read:** by US6's fix. |
| US 13 | A revoked token while a call hangs | not tried | |
| WF 1 | A cancel swallows a signal | open | It showed. [Listing it was taken back](KN1-TY4-signals-that-nobody-acted-on.md). |
| WF 2 | A fork drops its job's room | fixed | `TestAForkKeepsItsJobsRoom`. |
| WF 3 | A keyed signal costs more with each key | not tried | It concerns speed. |
| WF 4 | A decided child drops a termination | fixed | It showed as LD12, whose check holds. |
| WF 5 | A new parent overtakes terminations | not tried | It showed once with 2,000 children, and breaks no clear promise. No fix was tried. |
| WF 6 | `SharesLimit` outlives its rival | not tried | |
| WF 7 | One count for all of a run's races | fixed | `TestOnlyItsOwnRaceWaitsForALosersChild`. |
| WF 8 | A released run is not unsettled | fixed | It showed as LD11. |
| WF 9 | A fork of a run from before its limit | not tried | **Read:** the notices of held runs cover it. |
| WF 10 | A fork of a canceled, paused run | fixed | For copied children: `TestAForkCannotCountOnAChildThatItsSourceHasCanceled`. |
| WF 11 | A circle's follower keeps its entry | not tried | |
| WF 12 | An interval with two spaces | fixed | It showed as LD7: `TestAnIntervalWithAFractionIsRefusedHoweverItIsSpaced`. |
| WF 13 | Wrong clocks, cold disks, codecs, other SDKs | not tried | |
| review | A move deletes a rival history's folder | open | `TestARivalOfTheSameEraKeepsItsFolderWhenItIsMovedAway`. One pair of vouches in 256 is left. |
| review | Retries of a closed replica refuse a recovery | open | **Read:** it does for about a second in 20. Nothing changes, and it can be run again. |
| caveat | Backups share files | fixed | None shares with the one before it: `TestOneBadSectorSparesOneOfAnyTwoBackupsInARow`. |
| caveat | A restore applies the retention at once | open | **Read.** No fix was tried. |
| caveat | One replica cannot notice an old disk | no fix | **Read:** a lone disk has nothing to be compared with. An old manifest is now noticed (KN3). |
| caveat | A schedule skips missed starts | fixed | KN8. |
| caveat | Retention does not wait for readers | not tried | |
| caveat | A plain put erases fields, and a missing one is zero | open | The second is KN16. The first was not tried. |
| caveat | A second signal under a used key is dropped | fixed | KN2. |
| caveat | A refused bulk signal is only counted, and a loser keeps its signal | open | The second is KN1. The first was not tried. |
| caveat | `Limits/Set` with no bound removes the limit | open | **Read:** it still does, as the released manual says. |
| caveat | A recovery keeps unconfirmed entries | no fix | **Read:** KN81. |
| caveat | Three kinds of loss pause nothing | not tried | See KN81. |
| caveat | `workflow release` releases all runs | not tried | |
| caveat | A run that is started again has new keys | open | KN11. |
| caveat | A call of over five minutes is cut off | open | KN9. |
| caveat | A write applies again once its key is a day old | no fix | **Read:** KN88. |
| caveat | An await gives a later run's result | fixed | KN91. |
| caveat | A popped job is checked only once | fixed | KN15. |
| caveat | An SDK of format 1 is let in | fixed | KN20, from the raise to 10. |
| caveat | A snapshot with memory passes for a current disk | no fix | **Read:** KN84. |
| caveat | The raise changes what children do | not tried | The raise to 10 extends that to older children (KN13). |
| caveat | Disks and backups are not encrypted | a feature | As KN47. |
| caveat | A node without `--certs` serves every local user | not tried | See KN48. |
| caveat | A revoked token works again, and tokens never expire | fixed | KN44, as far as a fix is possible. Tokens still have no default expiry. |
| caveat | An operator's certificate cannot be revoked | a feature | KN45. |
| caveat | A lease's secret is in the history | not tried | See KN48. |
| caveat | Others can see `--token`, and Prometheus has no password | not tried | See KN48. |
| caveat | Dependencies were never checked | not tried | KN43. |
| caveat | Memory and disk have no stated bound | open | KN32 and KN42. |
