package check

import "keelson.dev/keelson/verify/record"

// promise is one thing that the documents say, and how a record could show it to be untrue.
type promise struct {
	id, text string
	checks   []func(*history, *finding)
	// needs are faults of which there must have been one, or the promise was not put to the test.
	needs []string
}

func promised(id, text string, checks ...func(*history, *finding)) promise {
	return promise{id: id, text: text, checks: checks}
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
	promised("1f", "Every error says not applied or outcome unknown; over HTTP only the latter is 504.", errorsNameTheirOutcome),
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
	promised("3a", "Every reader sees a stream in one order, without gaps.", streamsHaveOneOrder),
	promised("3b", "A consumer group handles every record, and skips none.", groupsHandleEveryRecord),
	promised("3c", "Retention drops no record early.", recordsAreKeptForTheirAge),
	promised("3d", "A retention that is lifted drops no more records, also in a partition that was down.", liftedRetentionKeepsRecords).through(record.LiftRetention),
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
	promised("4o", "No run needs an operator: none is blocked, or stays paused unless a client asked for that, or it is a fork whose source may have begun a call.", noRunIsBlocked, noRunNeedsAnOperator),
	promised("4p", "A version that is asked for in a branch, after a wait, gives the run one path.", branchesTakeOnePath).through(deploys...),
	promised("4q", "A step that fails or is too large on another route fails its run, which compensates.", stepsFailElsewhereToo),
	promised("4r", "A wait for a turn, or a fault of the cluster, uses up no attempt of a step.", soundStepsDoNotFail),
	promised("4s", "A run and its fork make a compensating call under one key between them.", chargesAreRefundedOnce),
	promised("4t", "Code that comes to a call well after a terminate does not begin it.", noCallBeginsAfterATerminate),
	promised("4u", "A retention that is raised holds for the runs and idempotency keys that are there.", raisedRetentionKeepsWhatIsThere).through(record.RaiseRetention),
	promised("5a", "A job has at most one live lease, and its fencing tokens rise.", aJobHasOneHolder),
	promised("5b", "An acknowledged job never returns, and an ended lease cannot ack.", anAckIsFinal),
	promised("5c", "A job stays until it is acknowledged.", noJobIsLost),
	promised("5d", "A delayed job is not handed out early.", delaysAreKept),
	promised("5e", "Jobs with one order key go one at a time, in order.", orderKeysAreKept),
	promised("5f", "A job that has used up its attempts is a dead letter, and is leased no more.", jobsEndAsDeadLetters),
	promised("5g", "An abandoned pop makes no dead letter of a job that nobody saw.", abandonedPopsCostNoAttempt),
	promised("5h", "A pop in a transaction hands over no lease that is over.", popsInTransactionsGiveLiveLeases),
	promised("5i", "It says that no job is ready only if none is.", popsInTransactionsFindReadyJobs),
	promised("6a", "An old or empty disk neither votes nor answers while the only peer that knows better is down.", oldDisksDoNotAnswer),
	promised("6b", "The main promises hold when a node returns with an old disk.", mainPromises...).through(record.Rewind),
	promised("6c", "They hold when it returns with an empty one.", mainPromises...).through(record.Wipe),
	promised("6d", "They hold when it returns with a damaged one.", mainPromises...).through(record.Corrupt),
	promised("6e", "They hold when it returns to a folder that it had left behind.", append(mainPromises, oldDisksDoNotAnswer)...).through(record.LeftBehind),
	promised("6f", "They hold through a vouch for current disks, and the return of the silent node.", mainPromises...).through(record.Vouch),
	promised("6g", "What is acknowledged after a vouch for an old disk is kept when the silent node returns.", writesAfterAVouchAreKept).through(record.VouchForOldDisk),
	promised("7a", "They hold through splits.", mainPromises...).through(record.Split),
	promised("7b", "They hold through moves.", mainPromises...).through(record.Move),
	promised("7c", "They hold while nodes are removed, replaced and added, and the number of replicas changes.", mainPromises...).through(record.Retire, record.Replace, record.Resize),
	promised("7d", "One wrong clock ends no lease, timer, delay or TTL early.", aJobHasOneHolder, timersNeverFireEarly, delaysAreKept, keysExpireNoSooner).through(record.WrongTime),
	promised("7e", "Faults cost only time: no process crashes, and afterwards all work ends and all that is due expires.", everythingGoesOn),
	promised("8a", "A queue's concurrency limits hold, for all keys and for each.", queuesKeepToTheirConcurrency),
	promised("8b", "A queue's rate limit holds in every window.", queuesKeepToTheirRate),
	promised("8c", "A workflow's concurrency limit holds.", workflowsKeepToTheirConcurrency),
	promised("9a", "A token works at once on any node, and only within its right and namespace.", tokensAllowOnlyTheirRights),
	promised("9b", "Once every node has confirmed a revocation, none accepts the token.", revokedTokensAreRefused),
	promised("10a", "A backup is of one instant, and has all that was acknowledged before it began.", aBackupIsOfOneInstant),
	promised("10b", "A restored cluster finishes its runs exactly once, with the same keys for outside calls.", aRestoredClusterGoesOn),
	promised("11a", "An accepted signal, or a job with a run id, reaches exactly one run or is listed as undelivered.", signalsAreReadOnceOrListed),
	promised("11b", "A signal with a start reaches a run.", signalsWithAStartReachARun),
	promised("11c", "A repeated signal is told truly whether it is a duplicate or too late.", repeatedSignalsAreToldTheTruth),
	promised("11d", "A start never gives the run or result of another input, unless it asked for that.", startsGiveOnlyTheirOwnResults),
	promised("11e", "A start replaces a run, or is refused, only as its policies say, and once under its key.", idsPassOnAsPoliciesSay),
	promised("11f", "A start that may replace a run does so, also while that has a step out on another route.", replacingStartsReplace),
}
