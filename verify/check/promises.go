package check

import "keelson.dev/keelson/verify/record"

// promise is one thing that the documents say, and how a record could show it to be untrue.
type promise struct {
	id, text string
	checks   []func(*history, *finding)
	// needs are faults of which there must have been one, or the promise was not put to the test.
	needs []string
	// exercise names the one whose findings are the promise's only check.
	exercise string
}

func promised(id, text string, checks ...func(*history, *finding)) promise {
	return promise{id: id, text: text, checks: checks}
}

func exercised(id, text, exercise string) promise {
	return promise{id: id, text: text, exercise: exercise}
}

func (p promise) through(faults ...string) promise {
	p.needs = faults
	return p
}

var mainPromises = []func(*history, *finding){
	ackedWritesAreKept, keysAreLinearizable, streamsHaveOneOrder, recordedStepsNeverRunAgain, effectsMatchHistories, aJobHasOneHolder, anAckIsFinal,
}

var deploys = []string{record.KillWorker, record.RestartWorker}

var promises = []promise{
	promised("1a", "An acknowledged write is kept.", ackedWritesAreKept),
	promised("1b", "It is kept through power cuts.", ackedWritesAreKept, noJobIsLost).through(record.PowerLoss),
	promised("1c", "A node without a majority refuses writes and fresh reads.", anIsolatedNodeRefuses),
	promised("1d", "A request applies at most once and as a whole, however it is retried.", writesApplyOnceAndWhole),
	promised("1e", "A write that is said to be not applied never applies.", refusedWritesNeverApply),
	promised("1f", "Every error says not applied or outcome unknown; over HTTP only the latter is 504, unless it leaves a key free.", errorsNameTheirOutcome),
	promised("1g", "Repeats under an idempotency key apply once, and get the first answer.", idempotencyKeysApplyOnce),
	promised("1h", "A request that is malformed or too large, or whose condition fails, is refused whole with its code.", misuseIsRefused),
	promised("1i", "A transaction with an idempotency key, or with an ack in it, applies once.", receiptsAreWrittenOnce),
	promised("1j", "An idempotency key that is used on two routes is kept for each.", idempotencyKeysAreKeptByRoute),
	promised("1k", "No request that has only just been sent is given up as too old.", noRequestIsTooOld),
	promised("2a", "Reads, scans, puts and swaps of a key are linearizable.", keysAreLinearizable),
	promised("2b", "A stale read is never older than what its session knows.", staleReadsNeverGoBack),
	promised("2c", "A transaction on one route is atomic and isolated.", transactionsAreAtomic),
	promised("2d", "A key's version rises with each write, and is never reused.", versionsRiseAndAreNotReused),
	promised("2e", "A watch sees each change once, in order, and resumes from any cursor.", watchesSeeEveryChangeInOrder),
	promised("2f", "A scan is in name order, and misses no key.", scansAreComplete),
	promised("2g", "A key does not expire early, or come back.", keysExpireNoSooner),
	promised("2h", "A deleted key stays deleted.", deletedKeysStayDeleted),
	promised("2i", "A guarded add never passes its bounds.", guardedAddsKeepTheirBounds),
	promised("2j", "A key whose TTL has run out is not read, also after an outage.", keysExpireInTime),
	exercised("2k", "A failed read or write fails its whole transaction, and a write through the client from inside is refused.", record.FailedWrites),
	exercised("2l", "A value comes back to Go as it was stored, or is refused.", record.Values),
	promised("3a", "Every reader sees a stream in one order, without gaps.", streamsHaveOneOrder),
	promised("3b", "A consumer group handles every record, and skips none.", groupsHandleEveryRecord),
	promised("3c", "Retention drops no record early.", recordsAreKeptForTheirAge),
	promised("3d", "A retention that is lifted drops no more records, also in a partition that was down.", liftedRetentionKeepsRecords).through(record.LiftRetention),
	promised("3e", "A read of records that are kept is refused only after a vouch, and only if its offset has no epoch.", keptRecordsCanBeRead),
	promised("4a", "A recorded step never runs again.", recordedStepsNeverRunAgain),
	promised("4b", "A step's effects, sent ones too, apply exactly once if it is recorded, and else never.", effectsMatchHistories),
	promised("4c", "An outside call always has the same key, and no other call has it.", callsHaveOneKeyEach),
	promised("4d", "A run starts once, from a request or a job, is listed once, and ends as its code says.", runsStartOnceAndEndRightly),
	promised("4e", "A failed or canceled run compensates, and no step is compensated twice.", compensationsRunOnce),
	promised("4f", "No timer fires early.", timersNeverFireEarly),
	promised("4g", "A signal arrives once, also from before the start, and beats a later timer.", signalsArriveOnce),
	promised("4h", "A fork copies its source's steps without running them, and only one takes over their effects.", forksCopyAndTakeOver),
	promised("4i", "A cancel or a terminate stops the run.", controlsTakeEffect),
	promised("4j", "A schedule starts one run at each time, none early, and none once it is removed.", schedulesStartEachTimeOnce),
	promised("4k", "An ended run is kept for its retention.", runsAreKeptForTheirRetention),
	promised("4l", "Parallel branches, and runs that continue as new, apply each step once.", branchesAndGenerationsRunOnce),
	promised("4m", "Through deploys and rollbacks, a call has one key, no other has it, and it is recorded once.", callsKeepTheirKeysThroughDeploys).through(deploys...),
	promised("4n", "Through them every run completes, and a version applies to it wholly or not at all.", versionsApplyWholeOrNotAtAll).through(deploys...),
	promised("4o", "No run needs an operator: none is blocked, or is paused but by a client, once by a vouch over old keys and once over new ones, or once as a fork whose source may have begun a call.", noRunIsBlocked, noRunNeedsAnOperator),
	promised("4p", "A version that is asked for in a branch, after a wait, gives the run one path.", branchesTakeOnePath).through(deploys...),
	promised("4q", "A step that fails or is too large on another route fails its run, which compensates.", stepsFailElsewhereToo),
	promised("4r", "A wait for a turn, or a fault of the cluster, uses up no attempt of a step.", soundStepsDoNotFail),
	promised("4s", "A run and its fork make a compensating call under one key between them.", chargesAreRefundedOnce),
	promised("4t", "Code that comes to a call well after a terminate does not begin it.", noCallBeginsAfterATerminate),
	promised("4u", "A retention that is raised holds for the runs and idempotency keys that are there.", raisedRetentionKeepsWhatIsThere).through(record.RaiseRetention),
	promised("4v", "A fork is held before it repeats a call that its source began and did not record.", forksAreHeldBeforeARepeatedCall),
	promised("4w", "A schedule that is made, replaced or removed under faults starts runs only while it stands.", schedulesStandOnlyAsAsked),
	exercised("4x", "A run that kills its workers is paused after four or five deaths.", record.CrashingRun),
	exercised("4y", "Code that outlasts its time-out is abandoned, its result is dropped, and the run goes on.", record.HungCode),
	exercised("4z", "A schedule makes up for each start that an outage has made it miss.", record.MissedTimes),
	promised("5a", "A job has at most one live lease, and its fencing tokens rise.", aJobHasOneHolder),
	promised("5b", "An acknowledged job never returns, and an ended lease cannot ack.", anAckIsFinal),
	promised("5c", "A job stays until it is acknowledged.", noJobIsLost),
	promised("5d", "A delayed job is not handed out early.", delaysAreKept),
	promised("5e", "Jobs with one order key go one at a time, in order.", orderKeysAreKept),
	promised("5f", "A job that has used up its attempts is a dead letter, and is leased no more.", jobsEndAsDeadLetters),
	promised("5g", "An abandoned pop makes no dead letter of a job that nobody saw.", abandonedPopsCostNoAttempt),
	promised("5h", "A pop in a transaction hands over no lease that is over.", popsInTransactionsGiveLiveLeases),
	promised("5i", "It says that no job is ready only if none is.", popsInTransactionsFindReadyJobs),
	exercised("5j", "A higher priority goes first, and among equals fairness keys take turns, also across a kill of all nodes.", record.Turns),
	promised("6a", "An old or empty disk neither votes nor answers while the only peer that knows better is down.", oldDisksDoNotAnswer),
	promised("6b", "The main promises hold when a node returns with an old disk.", mainPromises...).through(record.Rewind),
	promised("6c", "They hold when it returns with an empty one.", mainPromises...).through(record.Wipe),
	promised("6d", "They hold when it returns with a damaged one.", mainPromises...).through(record.Corrupt),
	promised("6e", "They hold when it returns to a folder that it had left behind.", append(mainPromises, oldDisksDoNotAnswer)...).through(record.LeftBehind),
	promised("6f", "They hold through a vouch for current disks, and the return of the silent node.", mainPromises...).through(record.Vouch),
	promised("6g", "What is acknowledged after a vouch for an old disk is kept when the silent node returns.", writesAfterAVouchAreKept).through(record.VouchForOldDisk),
	promised("6h", "The main promises hold while a disk fails some of its reads.", mainPromises...).through(record.FailingReads),
	promised("6i", "They hold when a disk is full or fails its syncs, and its replicas open again by themselves.", append(mainPromises, everythingGoesOn)...).through(record.FullDisk, record.FailingSyncs),
	exercised("6j", "After a vouch that gives up a call, no other call gets its key before an operator has released the run.", record.LostCall),
	promised("6k", "The main promises hold when the log that a node's replicas share is damaged or missing.", append(mainPromises, everythingGoesOn)...).through(record.DamagedLog, record.RottenLog),
	promised("6l", "They hold when that log and a partition's folder are from different times.", append(mainPromises, everythingGoesOn)...).through(record.OldLog, record.OldFolder),
	promised("6m", "A node whose log has lost writes gives no old answer while the only peer that knows better is down.", append(mainPromises, oldDisksDoNotAnswer)...).through(record.LogTrap),
	promised("7a", "They hold through splits.", mainPromises...).through(record.Split),
	promised("7b", "They hold through moves.", mainPromises...).through(record.Move),
	promised("7c", "They hold while nodes are removed, replaced and added, and the number of replicas changes.", mainPromises...).through(record.Retire, record.Replace, record.Resize),
	promised("7d", "One wrong clock ends no lease, timer, delay or TTL early.", aJobHasOneHolder, timersNeverFireEarly, delaysAreKept, keysExpireNoSooner).through(record.WrongTime),
	promised("7e", "Faults cost only time: no process crashes, and afterwards all work ends and all that is due expires.", everythingGoesOn),
	promised("7f", "Neither does a clock that is set while its node runs.", aJobHasOneHolder, timersNeverFireEarly, delaysAreKept, keysExpireNoSooner).through(record.SetClock),
	exercised("7g", "Clients are served and tokens are checked while the directory is down, also by a node that starts meanwhile.", record.DirectoryDown),
	exercised("7h", "Once \"cluster wait\" has returned or a node says that it is ready, another may stop.", record.Rolling),
	exercised("7i", "Each partition has a replica in each of three zones, and the loss of a zone loses nothing.", record.ZoneLoss),
	exercised("7j", "A partition without a majority waits. A recovery is refused while it is not needed, and can be repeated.", record.LostMajority),
	exercised("7k", "If only a step's site loses entries, no step has its effects twice, and none that failed has them.", record.LostSite),
	exercised("7l", "An entry that kills its replicas is quarantined, other partitions go on, and refusing it loses nothing.", record.Poison),
	exercised("7m", "A drain and a replacement end while a link between two nodes stays cut.", record.LastingCut),
	exercised("7n", "They end while a disk stays full during a split, or a spare's disk has failed.", record.LastingDisks),
	exercised("7o", "Two histories are reported on both sides, nothing is deleted, and an operator can go on with one.", record.TwoHistories),
	promised("8a", "A queue's concurrency limits hold, for all keys and for each.", queuesKeepToTheirConcurrency),
	promised("8b", "A queue's rate limit holds in every window.", queuesKeepToTheirRate),
	promised("8c", "A workflow's concurrency limit holds.", workflowsKeepToTheirConcurrency),
	promised("9a", "A token works at once on any node, and only within its right and namespace.", tokensAllowOnlyTheirRights),
	promised("9b", "Once every node has confirmed a revocation, none accepts the token.", revokedTokensAreRefused),
	exercised("9c", "An unsecured node keeps to the loopback. A secured one speaks only TLS 1.3, and refuses strangers.", record.Strangers),
	exercised("9d", "Only a certificate of one of its nodes opens what nodes use among themselves.", record.Impostors),
	exercised("9e", "No request reads or changes anything in another namespace.", record.Namespaces),
	exercised("9f", "No value is in a node's log or in an error, and no token is in a file or a backup.", record.Secrets),
	exercised("9g", "A page from another site can read and change nothing.", record.Browsers),
	exercised("9h", "Certificates and the CA are replaced without a restart, and half-written ones do no harm.", record.Renewal),
	exercised("9i", "With a codec no payload reaches a node in the clear, and a missing key gives an error or blocks the run.", record.Codec),
	promised("10a", "A backup is of one instant, and has all that was acknowledged before it began.", aBackupIsOfOneInstant),
	promised("10b", "A restored cluster finishes its runs exactly once, with the same keys for outside calls.", aRestoredClusterGoesOn),
	exercised("10c", "A failed backup leaves nothing that passes, and one with a changed, missing or extra file is refused.", record.SpoiledBackups),
	exercised("10d", "A client, a cursor and a session do not take a restored cluster for their own.", record.AnotherCluster),
	promised("11a", "An accepted signal, or a job with a run id, reaches exactly one run or is listed as undelivered.", signalsAreReadOnceOrListed),
	promised("11b", "A signal with a start reaches a run.", signalsWithAStartReachARun),
	promised("11c", "A repeated signal is told truly whether it is a duplicate or too late.", repeatedSignalsAreToldTheTruth),
	promised("11d", "A start never gives the run or result of another input, unless it asked for that.", startsGiveOnlyTheirOwnResults),
	promised("11e", "A start replaces a run, or is refused, only as its policies say, and once under its key.", idsPassOnAsPoliciesSay),
	promised("11f", "A start that may replace a run does so, also while that has a step out on another route.", replacingStartsReplace),
	exercised("12a", "Values, names, operations, records, signals, steps and branches work up to their limits, and no further.", record.AtTheLimits),
	exercised("12b", "No request with extreme fields, and no noise, meets a bug or stops a partition.", record.WildRequests),
	exercised("12c", "When 500,000 timers and leases come due at once, all are handled, and other work is served within 5 s.", record.Wave),
	exercised("12d", "Connections that never finish their requests make a node hold a bounded amount, and others are answered.", record.Hoarders),
	exercised("13a", "A replay fails if the code no longer matches the history.", record.ChangedCode),
	exercised("13b", "\"keelson dev\" keeps its data through a restart.", record.Dev),
	promised("14a", "A parent's cancel, failure or termination reaches its children and theirs, also after it has continued as new.", childrenAreStoppedWithTheirParents),
	promised("14b", "A detached child goes on, and so does the child of a parent that completes.", childrenOutliveOnlyAsPromised),
	promised("14c", "A parent's compensations wait until its canceled children have done theirs.", compensationsWaitForChildren),
	exercised("15a", "With default options, a call of over 30 seconds is made once and is recorded.", record.SlowCall),
	exercised("15b", "A worker or a consumer that is stopped lets work finish, and a job that it cuts short loses no attempt.", record.OrderlyStops),
	exercised("15c", "Setting or removing one bound of a limit or a retention leaves the others.", record.SeparateBounds),
	exercised("15d", "A full history blocks its run and compensates nothing. A cancel and a continue-as-new still work.", record.FullHistory),
	exercised("15e", "Go code that lacks a field of a key does not erase it in a transaction, a step or a swap.", record.OlderCode),
	promised("16a", "An update is answered if and only if the writes of its step apply, and they apply once.", answersGoWithTheirWrites),
	promised("16b", "Each update has one outcome, which every repeat gets. One that was not applied never reached the code.", updatesHaveOneTrueOutcome),
	promised("16c", "A select takes what came first and nothing else, and its deadline is not early.", selectsTakeWhatCameFirst),
	promised("16d", "A race has one winner, and returns once its losers have compensated. Their children are canceled.", racesLeaveOnlyTheirWinner),
	promised("17a", "A list or a count has each run once that matches throughout, and none that never does.", searchesFindWhatMatches),
	promised("17b", "A bulk action treats each match once and no other run, and its count is exact, also after a stop.", bulkActionsTreatEachMatchOnce),
	promised("17c", "Through splits, a count of runs or jobs is exact, or says that it may be too high.", countsAreExactOrSaySo).through(record.Split),
}
