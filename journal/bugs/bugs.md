# Bugs, and how they were found

Oldest first.

## Timers, delays and TTLs ended early after an election

**Found by** `make chaos`, in 5 of its first 21 runs, on a machine that was very busy: a sleep of 282 ms took 273, and a job that
was delayed by 102 ms came after 76. No clock had to be wrong.

**Cause.** Log time is a lower bound on the true time. A new leader starts from its first reading of the clocks, which is behind by
as long as the answers took, and jumps forward at a quicker reading. A delay was counted from log time, so one that was set before the
jump lost the jump. With one clock slow and one node away after an outage, the jump is as long as the outage. That case was
known, and taken to be the only one.

**Fix.** A stamp also logs `Lag`, how far log time may be behind, and a delay counts from their sum. So it is set by an upper bound
and ends by a lower one. The upper bound is the round's ceiling, but a fast clock in a bare majority would make that an hour. So it is
held to 250 ms past the earlier clock, unless that clock is behind log time itself, and therefore surely slow. A delay is now longer by
one round trip between replicas. Counting delays on the steady clock, like leases, was not built: it needs a second deadline in every
row that has a timer, and `keelsontest` skips ahead by making log time jump.

**Tests.** `TestLagCoversWhatLogTimeHasYetToCatchUp`, and the fault "kill all, with a wrong clock".

## A replica that campaigned while it caught up crashed its node

**Found by** `make chaos` with a short log, in 2 of the first 8 runs after large values had joined its load: `panic: error scanning
unapplied entries [558, 689): requested index is unavailable due to compaction`.

**Cause.** Raft is told that entries are applied once for each batch, and a backlog is one long batch. In the middle of it the replica
flushed its state and truncated its log up to there. Before Raft campaigns, it reads all that it believes unapplied, to look for
changes of members. With the default sizes that takes a backlog of more than the 640 MB of log that are kept.

**Fix.** Truncation stops at the index that Raft knows to be applied.

**Test.** `TestCampaignWhileALongBacklogIsFlushedAndTruncated`, which panics in the same way without the fix.

## A deposed leader made a worker run a recorded step again

**Found by** reading what the simulator's worker had to copy from the real one, and then a story written for it, which failed for 8
of its 12 seeds. Over 1,100 random seeds had not shown it.

**Cause.** A worker awaits a step's outcome with a hint, which a leader answers without confirming that it still leads. Home's
leader tells of a conflict at the step's site, and freezes. The worker goes on with a new leader, and sends another attempt. It asks for
that one's outcome, and reaches the old leader, which has just woken and tells of the old conflict. So the worker runs the step's code
again, while the attempt is being recorded. No effect applied twice.

**Fix.** A hint carries the highest index that its client has seen, as a stale read does. A leader that is behind that must confirm
that it leads, which a deposed one cannot.

**Test.** `TestADeposedLeaderDoesNotRepeatAnOldRefusal`.

## A pause and a quick resume let a recorded step run again

**Found by** the simulator, in 14 of its first 40 seeds. (Two of the 14 were traced. None failed after the fix.) It had been found and fixed
minutes earlier, apart from the simulator.

**Cause.** A pause took the run from its worker, whose lease on the partition lived on. The lease is all that a worker checks before a
step's code. So after the resume a successor recorded a step, and the first worker, which had heard nothing yet, began it.

**Fix.** A pause fences the holder, but nobody else gets the run until it has handed it back or lost its lease.

**Tests.** The planted bug `pause-frees-the-run` puts the old behavior back, and the simulator catches it.

## A timer still ended early when a clock was only a little slow

**Found by** the simulator, in 1 of 60 seeds, after `Lag` had been added: a timer of 1.92 s fired after 1.18 s.

**Cause.** After an outage of several seconds, two replicas of three came back, one with its clock a second slow. Two clocks that
disagree cannot show which is wrong, and `Lag` believes the earlier. When the third came back, log time jumped by that second.

**Fix.** A stamp shows the views its ceiling too. A workflow's timer that is set while the ceiling lies beyond `Lag` keeps two more numbers,
and fires when either proves that its length has passed: the steady clock has counted it, or log time has passed the ceiling by as much.
Other timers cost nothing more. At first only sleeps and waits had this. Now it is `Time.Delay`, and a delayed job or start, every
back-off and a key's TTL use it too: each ended early in a test before. The simulator does not time those. Retention came
[later](#one-slow-clock-cut-retention-short).

**Tests.** `TestATimerSetWhileTheTimeIsInDoubt`, `TestDelaysAndTTLsSetWhileTheTimeIsInDoubt`.

## A slow and a fast clock together held up delays for an hour

**Found by** the simulator, in 1 of about 1,150 seeds: in a group of five, a job that was delayed by 300 ms was still waiting two
minutes after the last fault.

**Cause.** Of a bare majority's three clocks, one was an hour slow and one an hour fast. `Lag` saw through the slow one, and then
fell back on the ceiling, which was the fast one.

**Fix.** `Lag` believes the earliest clock that is not surely slow. A majority always holds a right one, so a delay is never counted
from much more than 250 ms past the true time.

**Test.** `TestASlowAndAFastClockTogetherHoldUpNoDelay`.

## Ten that were found by reading

One of us, who had written none of it, read the protocols with a single question for each wait, early return and retry: what if the
other side is late, gone or repeated just here? Each suspicion became a test before anything was changed, and each test below failed
first. None was in Raft, the rule for old disks or the relay. They lie where a request is interrupted, or where nothing happens: a
busy random test keeps waking what a quiet system leaves parked, and has no reason to call a late answer wrong.

**`Consume` started jobs whose lease was over.** It counted a lease from the answer's arrival. After a failover that answer is the
stored one, and the job may be with another consumer, or acked. The log fenced the late one's ack, but its handler had run. Now the lease
counts from when the job was asked for, and if a third has passed, it is extended before the handler starts. A consumer that was idle pays
one commit for that. `TestConsumeStartsNoJobWhoseLeaseRanOutOnItsWay`.

**A leader whose loop hung kept its clients.** The loop reads the store itself, so a hung read stops it. Its peers elect another, but only
the loop closes links, and the transport's own goroutines keep them alive. Even a new gateway was granted one. The watchdog for stalled
writes did not help, since it runs on the loop. Now a goroutine beside the loop closes all links after 2 s without a turn.
`TestClientsLeaveALeaderWhoseLoopHangs`, which hangs the loop in its clock, and never ended before.

**An interrupted step kept its turn on a busy key, for good.** If the run stopped between a commit's code and its command, nobody passed the
turn. From then on every reader of that key in the client waited 2 s in a line that never moved. Losing a lease under load is enough.
`TestStepThatIsInterruptedPassesOnItsTurnOnABusyKey`.

**A run that could not record a step ended without its compensations.** A refused step is recorded as a failure, so that a replay takes the
same path. In a full history that failure was refused too, and so it was if the step's name was bad, after a call had already been made. Now
failures and compensations have a reserve beyond the limit, and a name is checked before the step begins.
`TestRunThatCannotRecordAStepIsStillCompensated`.

**A deferred step was recorded during a panic.** Its effects applied, and the corrected code then met it in the history, and was paused as
a mismatch. Go cannot ask about a panic without recovering it, so a new step looks for the runtime's frame among its callers. That took
0.6 us, ten calls deep on a busy machine. The panic's value is lost in this case, but not its stack.
`TestDeferredStepDoesNothingWhileTheWorkflowPanics`.

**A call went on after its run was terminated or paused**, until its time-out, and a resume waited for it. A call now asks once a second
whether its run is still held. One that ends sooner costs only a timer. `TestCallInProgressEndsWhenItsRunIsTakenAway`.

**A claim stayed parked in front of ready jobs.** A job whose run exists is dropped. A claim that spent its limit on such jobs had found
nothing, and was parked until the next push, or for 30 s. `TestAClaimGoesOnPastJobsWhoseRunsExist`.

**The copy of a poll stayed parked after the original had taken work**, although the original's connection was the dead one. Its runs were
held by a live worker that did not know of them, for up to 30 s. `TestACopyOfAPollIsAnsweredAsSoonAsTheOriginalIs`.

**"Not applied" could be said of a command that had applied.** The driver trusted every final refusal, but only one from the log knows of
earlier copies. It takes nodes that disagree on what is valid, as in an upgrade.
`TestARefusalFromOutsideTheLogCannotSpeakForAnUnansweredCopy`.

**Another cluster's replicas could join, once their identity file was gone.** The node took up its place by address, and member ids, terms
and indexes are alike in all clusters. Deleting that file is just what an operator might try. A folder now also has its cluster's id as a
name. `TestReplicasOfAnotherClusterDoNotJoinEvenWithoutTheirIdentity`.

A wrong suspicion: an entry from a newer program stops the replica by the same panic as a failed read, but it is not taken for damage
(the test of that has since made way for `TestAnOlderProgramStopsAtANewerFormatAndHarmsNothing`). One thing was left as a limit, in [guarantees](../../docs/guarantees.md): a
folder that was left behind on a machine is still vouched for by that machine's witness. That has since been [fixed](K1-folder-left-behind.md).

## Three limits that were really bugs

Each was known, and each test failed before its fix.

**Runs that shared steps through a fork could each compensate them.** Refusing the second compensation when it is recorded is too late for
a `Call`, and asking first would take a commit and a row that outlives all of the runs. So there is only ever one owner: a fork that copies
effects terminates a paused source, and becomes its only heir. To try again, fork the heir. A compensation that had only failed attempts
was in no history, and did not stop a fork either; now the run remembers it. `TestOnlyOneRunCanCompensateAStep`.

**`Pop` returned jobs whose lease was over**, as `Consume` had. The driver now times each pop from when it was sent, and if half of the lease
has gone, extends it before the caller sees the job. `TestPopReturnsNoJobWhoseLeaseRanOutOnItsWay`.

**A live lease could be guessed.** It was the fencing token and the job's id, and both come from one counter. Now it holds a hash of the
popping request's origin, which is random and is in the log already. `TestALiveLeaseCannotBeGuessed`.

## A slow stream beside a fast one filled the disk

**Found by** the [field tests](../design/field-tests.md). 150 GB through streams that all had the same retention left the disk level. But it rose
in the last minute, when some streams had ended, so we added 50 records a second that are kept for good. After 7 minutes one node had
21 GB on disk for 1.3 GB of records, and rising.

**Cause.** Values of 2 KiB or more go to a blob file for each flush, and one that stays pins the whole file. A compaction copied values
only once a table pointed into 100 files. The slow stream's tables each settled below that, with gigabytes of dead values behind them.

**Fix.** The limit is 8, so the first compaction copies what is alive. That writes 1.7 times as much as rewriting blob files would, which
stays off because Pebble panics if that meets damage. `TestValuesThatStayDoNotPinThoseThatGo`. That limit
[now holds only while much is wasted](../design/disk-cost.md).

## A follower logged faster than it applied, without limit

**Found by** the second 150 GB run. One follower's compactions were a little too slow. It went on acknowledging entries, so to the leader it
was up to date, while 9,700 entries waited and its folder grew to 14 GB. As leader it would have served only after applying them all.

**Fix.** A follower with 256 MiB of committed entries waiting drops appends. It is then behind in the way that the leader knows how to
handle, and if both followers are, commits slow down. `TestAFollowerThatCannotApplyStopsLogging`.

## A large state could never catch up

**Found by** a near miss: a snapshot of 1.6 GB took 28 s, and the leader's log came to about its bound of 4.6 GiB meanwhile. Past it the
snapshot is withdrawn and the next meets the same end. At that speed, a state of 30 GB would have looped under 10 MB/s of writes.

**Fix.** The bound grows by four times the snapshot's size. Also, the throttle's allowance was not refilled on a tick that found a chunk
being written. `TestLargeSnapshotUnderLoadIsSentOnce`. Our first fix put that term in place of the fixed 4 GiB, and
`TestSlowSnapshotUnderLoadIsSentOnce` showed that a small state on a slow disk needs both.

## One fast clock carried log time ahead, and timers fired early

**Found by** Tidewell's audit on machines without NTP: 82 timers fired early, the three that it printed by 0.04 ms. Only the leader's clock
was ahead of the auditor's, by 2.6 ms.

**Cause.** Log time ran at the rate of the leader's monotonic clock, and was only ever corrected forward. We measured rates that differ by
30 parts in a million, which is 2.6 s a day, and it never came back.

**Fix.** A reading that proves log time ahead holds it back by up to 100 µs. Stamps still never go back.
`TestAFastMonotonicClockDoesNotCarryLogTimeAhead`.

## Clients could make a node use any amount of memory

**Found by** reading, and shown with `internal/lab/cmd/flood`: 2,000 connections that each sent most of a request took a node to 7 GB in 4 s, and
as many over HTTP to 11 GB. Each connection had a bound, and their sum had none. Nor had the replies of one entry, and parked reads shared
their bound with all other reads.

**Fix.** Package `lobby`, a bound on an entry's replies, and a separate one on parked reads: see [limits](../../docs/limits.md). Our first bound
on replies refused everything behind the large ones, and a bystander's p99 was 5 s. Pops now get only half, and it is 60 ms.
`TestBadClientsAreClosedAndAGoodOneIsServed`, `TestOneEntrysRepliesAreBounded`, `TestParkedReadsKeepOutNoOthers`.

## Expired leases starved live work

**Found by** `storm.json`: for 6 s after the outage only 1,000 to 3,000 steps a second got through, while 85% of the loop went to deadlines.

**Cause.** An entry handled two deadlines for each row that its commands added, so every live command paid for many leases.

**Fix.** One for every two rows, which still keeps pace. Three to six times as many steps commit in the first 10 s. The backlog as a whole
does not drain sooner, and no test holds the ratio. The leader has since taken the ratio's place: see [backlogs](../design/backlogs.md).

## A test of log time that a slow clock could pass

**Found by** planting bugs under the fault tests that had been changed. With log time made to follow the slowest clock,
`TestOneWrongClockNeitherDragsNorFreezesLogTime` still met its bound of 250 ms, which elections need: log time runs on by itself, and only
the time that they lose stays lost. Now it also demands that the lag is under 2 ms a second later. The planted bug leaves 93.

## A retried command with an empty reply ran again, on some replicas

**Found by** `make chaos`, seed 11, as "replicas disagree". The simulator passed 500 seeds of the same code. We first suspected the new way of
feeding a lagging follower, and then the new row cache. A build that logged every entry's writes, and checked every read and insert against
the disk, showed within a minute that one replica stored a second reply to a request where another did not.

**Cause.** A command with nothing but conditions has an empty reply, and `session` took a nil reply for none. Once rows were copied into the
store's layers, an empty value came back as nil from memory, and as an empty slice from disk. So a replica that had not flushed the reply judged
the retry anew, perhaps to another answer. Such a command has no effects, so nothing was applied twice.

**Fix.** `session` asks whether the row exists, and `Store.Get` gives nil for every empty value. `TestAnEmptyReplyIsAReply`.

## Visits at the same time overfilled a history, and the run did no compensations

**Found by** reading the code that lets a large step go straight to its site.

**Cause.** Home keeps room in the history for each step that is out, by the size of the command that sent it. The command that asks for a visit
is no attempt, and is tiny. So 24 branches with a result of 512 KiB were each promised all the room there was, and filled the reserve too.
Their join could not be recorded, and the run failed on the spot.

**Fix.** That command says how much to keep free. `TestVisitsAtTheSameTimeLeaveRoomForCompensations`. What that left open is
[fixed too](#branches-that-ended-larger-than-they-had-said-overfilled-a-history).

## A call was recorded with another result than its code was given

**Found by** reading the code that lets a workflow go on before its call is recorded.

**Cause.** A `Codec` may return its own memory. That used to be sent before the workflow went on. Now the workflow could write to it first, and
the replay saw what it had written.

**Fix.** A result whose record is put off is copied. `TestCallIsRecordedAsItReturnedThoughItsBufferIsUsedAgain`.

## Many clients crowded out workers' renewals

**Found by** reading the leader's new queue.

**Cause.** All renewals share a line, which got one request in each round, like any one client. Among 2,000 busy clients that is one renewal
in two entries, for all workers together, so leases could lapse just when the partition is overloaded. The test had one renewal and three clients.

**Fix.** Their turn is as long as that of the runs' line. `TestManyRenewalsOvertakeManyClients`.

## What a snapshot transfer left could keep a disk full for ever

**Found by** reading the change that keeps a transfer's files for the next one, and asking who deletes them.

**Cause.** They went after 30 s of a replica's life, or when it failed during a transfer. If the process was killed instead, and the disk was
full, the replica could not open, or stopped at its next write. So it never lived for 30 s, and the space never came back.

**Fix.** Any failure of a replica, or of its start, removes them. `TestWhatATransferLeftDoesNotKeepADiskFull`.

## A new leader handed over to the dead one

**Found by** reading the change that has a leader hand over while it is far behind.

**Cause.** A new leader counts every peer as just heard from, and still knew how far the dead leader had applied. So it chose that one, and
Raft refused proposals for 600 ms, however soon it had caught up itself.

**Fix.** An election forgets how far the peers had applied. `TestALeaderThatIsFarBehindDoesNotHandOverToTheDead`.

## Losers on a busy key kept a slow cluster slow

**Found by** `make chaos`, seed 23 for 150 s, with five nodes under the race detector on 8 cores. A run had not ended 90 s after the last
fault, and its step had been put off after 32 conflicts in a row.

**Cause.** We suspected that turns collapse once a round trip outlasts them. But these steps took no turns. They read with `Lookup`, and a
swap on its way has no version to give. So they were on [plain retry](../design/busy-keys.md#plain-retry): one win for each commit, while every
loser tried again within 250 ms. That was 28 attempts for each win, on nodes that had no time to spare.

**Fix.** A client has two seats for each key. A loser that needs versions tries again only while it has one, and the others wait in order
(`driver/retry_right.go`, where a seat is now a `RetryRight`). A seat runs out after 5 s, and a step that has waited as long is put off, so that it leaves the worker's memory.

| the same command | steps of `rounds` | their attempts | a put's median in each 10 s, ms | last step, after the last fault |
|---|---|---|---|---|
| before | 2,922 | 82,035 | 89 to 698 | not within 90 s |
| with seats | 5,432 | 29,617 | 46 to 231 | 64 s |
| with seats, and the race detector in clients and workers too | 5,468 | 31,389 | not kept | 82 s |

These are all the runs that were made. A seed does not fix the faults' timing, and both later runs had more faults and a longer load.
`hot.json` takes turns and no seats. With 3 nodes, 2 partitions and 3,200 bookings a second on 8 cores, its p99 time to reserve was
29.2, 29.7 and 37.4 ms before, and 29.8, 27.1 and 25.2 after, in alternate runs.

**Tests.** In `TestACrowdThatLooksAtVersionsTriesOnlyAFewTimesForEachWin`, 200 wins took over 2,300 attempts, and now take 410 to 530.
`TestARetryRightThatIsNeverReleasedRunsOutAndItsKeyIsForgotten`, `TestALoserThatWaitsTooLongToTryAgainIsPutOff`.

**Left.** The margin above is thin, and a slower machine can still miss the 90 s.
- Such a key still passes one write for each commit, which was 3 to 8 a second there. More needs versions that are known before the commit.
- A step is put off by half as long as it has been due, and a run's first step counts from the run's creation, even after a continue-as-new
  or a delayed start. So the step that failed the run had been losing for 5 s, and was put off for 29, during which its key was nearly idle.
  That is [fixed](#a-first-step-was-put-off-by-the-age-of-its-run).
- Losers on a stream's end take no seats.

## The end of a backlog slept while its key was free

**Found by** `make chaos`, seed 456024 for 60 s, at `2d6393c` on a crowded machine. A run had not ended 90 s after the last fault.

**Cause.** We suspected prefetching and its turns. But these are the steps of the entry above, which look at versions and take no turns. Their two keys passed about 20 writes a second during
the faults, and up to 57 afterwards, so 1,100 steps piled up. Each loser was put off by half as long as it had been due, as if it had failed, which came to 15 to 30 s. For the last 15 s, nearly all the
steps that were left were asleep, and the keys passed 6 to 16 writes a second. The one that failed the run was to wake 3 s after the limit. The rule is older than prefetching.

**Fix.** In both SDKs, the steps that wait for one key come back 20 ms apart, and the old delay is only an upper bound (`worker/postpone.go`). So a step sleeps for long only if many come back before it.
Steps that find no room for a call go by the same rule, for each step name. The retry budget does not apply to commits.

To compare, 1,000 runs on three workers each swapped one key by its version. Syncs took 100 ms for the first 40 s, and then 10. Each version ran three times, on 8 cores that it shared with other tests.

| | all had ended after, s | attempts |
|---|---|---|
| `5441727`, before prefetching | 67, 91, 67 | 7,105 to 7,358 |
| `6d9d8f9`, before the fix | 82, 88, 66 | 7,092 to 7,166 |
| with the fix | 63, 63, 67 | 10,097 to 10,453 |

In the three slow runs, the last 4 to 24 steps took over 15 s. The price of the fix is the further attempts. They did not lower the key's rate while syncs were slow.

**Tests.** `TestALoneLoserIsPutOffOnlyBrieflyHoweverLongItHasBeenLosing` for both SDKs, and `TestStepsThatArePutOffComeBackAtASteadyPace`.

**Left.** Such a key still passes one write for each commit, so a slow enough machine can still miss the 90 s. A waiting loser could also keep its place in line for as long as its worker has
room, which would save attempts. That was not built, because each of a worker's deaths would then count against all of those runs.

## Small entries kept a large one out of the log

**Found by** the simulator with tight limits, seeds 6 and 197: a run had not ended after two minutes without faults.

Raft refuses an entry that would take the bytes in flight past a limit, unless nothing is in flight. With one entry at a time that never
happened. Once entries overlapped, a large one met small ones every time, and the leader turned its requests away. It held a batch
from another partition, and the small ones were steps that waited for that batch, and were being sent again. The real limit is 64 MiB, and
four entries cannot reach it, but nothing tied the two together.

**Fixed** by keeping such an entry, and proposing it before any other.

**A wrong guess.** We first blamed the leader's queue, in which the relay shares a line with steps, and gave the relay its own. Seeds 6 and 197
then passed, and 16 and 91 hung. Printing the answers to each batch showed the real cause, and that change was dropped.

## Other tests that failed during the work on speed

- **`TestALeaderDiesWithFortyThousandStepsUnanswered` never got its steps out.** A driver had been cut to 4,096 requests under way for a
  partition, so eight held too few. The driver now allows 8,192, and the test is unchanged.
- **`TestLargeSnapshotUnderLoadIsSentOnce` failed its own precondition**, because transfers had become quicker. Its timing was changed: the
  simulated disk is four times slower. Its assertions are the same, and a second person showed that it still catches a planted bug.
- **Three overloaded runs with a retention of 30 s failed their audit**, whose reader had fallen behind retention. It now reads
  faster when it is late (695e052). That has not been run under overload again.

## A leader whose clock ran fast fired timers early

**Found by** an audit on separate machines ([chaos.md](../design/chaos.md)): 4,873 early timers, while a leader's clock was being slewed by 490 parts in a million.

**Cause.** Log time ran on the leader's monotonic clock, and was held back only once a reading had proved it ahead, by 100 µs each time. Given
that drift, a simulated group's log time was 5.6 ms ahead after a minute, and 17.4 ms with a follower down. Steady time was not held back at all,
so leases ended early too. In that audit two of the three clocks were later ahead as well, which no rule can make up for.

**Fixed** by allowing for drift beforehand ([log-time.md](../design/log-time.md)). The same groups now trail by 0.07 and 0.33 ms.

**Tests.** `TestADriftingLeaderEndsNoTimerAndNoLeaseEarly`. In the simulator, two servers in three now drift.

## A stale read could miss the client's own step

**Found by** reading. A step whose data is in another partition is answered by its run's partition, with an index of that one's log. A stale read
of the key that it wrote then asked for nothing new, and a follower that was a moment behind gave the old value.

**Fixed** in the driver: once it has been told of a step with effects, its next stale read in each partition is linearizable, and so gets an index.
A client that both works on runs and reads from followers thus reads mostly from leaders. Relaying the site's index would spare that, but views
know no indexes. `TestAStaleReadAfterAStepAsksTheLeaderOnce`.

## Reads hung for ever after a group of one had moved

**Found by** the simulator, in 1 of its first 900 seeds with moves: clients never finished, though every partition had a leader and took writes.

**Cause.** While the table was joint, the new leader asked the old voter to confirm a read. Before the answer came it removed that voter. Raft
confirms a lone voter's reads at once, but forgets those that were waiting. Reads end in order, so all later ones queued behind that one.

**Fixed.** A confirmed read confirms all earlier ones, and a change of the table that finds reads waiting asks once more.
`TestReadThatAwaitsAnOldVoterEndsWhenThatIsRemoved`.

## Two ways for a deleted replica to come back

**Found by** writing out the proof in [old-disks.md](../design/old-disks.md) for groups that move, and reading the code against it. No random run met either.

- A node saved its layout only some time after it had acted on it. It could delete a folder, crash, and start an empty replica under the older
  layout. An old disk that asked it would have learned nothing of the move. It now saves the layout first.
- A parent whose last flush is the one at its fork founds the child's member again at a restart, unless there is a folder. If the child had
  moved away meanwhile, a restart of all three parents would have founded it a second time, with nothing to say that it lives elsewhere. Now a node
  takes no child that its layout places elsewhere, and such a member must hear from the nodes of its placement.
  `TestChildThatIsFoundedAgainLooksForItsFormerSelf`.

## A restored directory turned the layout back

**Found by** reading, in a search for ways to delete a last copy. With one replica, the directory may come back from a backup while other nodes have
newer layouts. It counted on from its old version, so its changes were ignored until they overtook the others'. Then every node took a layout from
before the last moves, and the directory itself confirmed that a partition's only folder was a stray.

**Fixed.** A change starts from the node's own layout if that is newer than the stored one. Every layout that a node has was once committed, so this is
always safe. `TestARestoredDirectoryGoesOnFromTheNewestLayout`.

## A blank member could be founded twice

**Found by** reading [splits.md](../design/splits.md) and [old-disks.md](../design/old-disks.md) against the code. Both arguments thought of a child's member that is made from a
checkpoint, and forgot the blank one. Each story needs a parent that is restored or breaks off, and no random run met either.

- A parent founded a blank and crashed before it had installed its snapshot. The blank voted and acknowledged. The node's disk was then restored, and
  the parent, whose witness had seen nothing new, got the fork from another log and founded the same member as *proven*. A read missed five acknowledged
  writes. Now a parent clears its witness before it founds a blank, and the next mark names the snapshot. `TestAParentThatFoundedABlankFoundsNoMemberThatIsTrusted`.
- A blank that stood in a deleted folder's place did not say so in its reports, and an old disk took part in a group that had long moved away.
  `TestOldDiskIsNotMisledByABlankThatIsFoundedAgain`.

## Closing a resting replica took up to a second

**Found by** reading. The loop woke only for an event or its alarm, and the end of its context was neither. That was hidden while it ticked every 20 ms,
and still is by a peer's connection that breaks. But a node closes its replicas one after the other, so an idle node of one could take a second for each
partition to stop. **Fixed** with a nudge. `TestClosingDoesNotWaitForARestToEnd`.

## Five holes around a split

**Found by** reading the split against callers whose layout is older or newer than the partition's. Each failed in a test before it was fixed.
The simulator and `make chaos` had met none of them.

**A worker trusted a lease that had lapsed.** It had heard of a split and then changed to a gateway that had not. So the lease that it meant for the
new half was opened in the old partition, before the fork, and claimed runs of all its slots. Afterwards the worker renewed it only in the upper
half. The lower let it lapse and gave its runs to others, while the worker went on starting their steps: 11 of 32 runs were in two hands at once. A
renewal's answer now says where the partition's slots begin, as well as where they end. `TestALeaseThatIsOpenedAheadOfASplitKeepsTheRunsOfBothHalves`.

**A stale read hung.** A query names the partition that its index counts in. The driver updated that name only in reads that stayed stale, and not in
one that it made linearizable after a step. So a read that met a split, or a follower of a stream, named the old half to the new one and got MOVED
until its deadline. The name is now updated first. `TestAStaleReadThatGoesToTheLeaderFindsTheNewHalf`.

**Runs were held by a worker that had never heard of them.** If a claim's answer was lost and its retry came after the fork, the runs of the other half
were left out of the answer. They stayed held until the lease ended with its last run, which may be an outside call of hours, or one that waits
for them. Such a retry now gets LEASE_LOST, and the worker gives the lease up in both halves. That cuts its outside calls short, and they are
repeated. `TestAClaimWhoseAnswerIsLostInASplitEndsItsLease`.

**New runs waited for a lease that its worker had dropped.** A worker with many partitions calls a quiet lease spare. Just after a split the old
half kept it, and the new half, which everybody had just joined, ended it. The worker took that for the end of both, but its claims still waited in the
old half, and took runs that nobody read until the lease lapsed. With 12 partitions and 3 workers, the slowest run after each of four splits took
2.2 to 2.7 s. Only the first half is now told that a lease is spare, and the same trial gives 3 ms. `TestALeaseIsNeverCalledSpareInTheNewHalf`.

**A pop failed with MOVED.** One that does not wait asks every partition for its count, and took a split of one of them for a failure. It now asks
both halves. `TestAPopThatDoesNotWaitLooksInBothHalvesOfAPartitionThatItHadAsked`.

## The old half of a split could leave the node that the new half needed

**Found by** reading. With a node lost in the middle of a split, the old half replaced it even while the new one had no leader. That node's folder
would then be deleted, and with it what might be the last log that held the fork.

**Fixed** by repairing neither half until both have a leader. `TestNoHalfOfASplitLeavesASilentNodeWhileTheOtherHasNoLeader`.

## Damage to a filter travelled in a snapshot

**Found by** the simulator with tiny limits, seed 67. A flipped bit sat unnoticed on one node, which later sent its state to two new members. It and one of
them then stopped at the same bad checksum, within a second, and the group had lost its majority. No answer was wrong.

Before it offered a snapshot, a replica read every row, and we had taken that for checking every block. But only a lookup of one key reads a table's
filter, and the receiver's checksums are of the files as the sender found them.

**Fixed** by `store.Verify`, which also checks each block of each table. `TestWhatPassesVerifyCanBeRead` flips a bit every 31 bytes, and fails without that.

## Execute said "not applied" of a run that it had started

**Found by** writing a first application. When the context ended while `Execute` waited, it passed on the error of its last read, and a read is never applied.
A caller who believed `ErrNotApplied` could have ordered again under a new id, while the first run went on.

**Fixed** by calling the outcome unknown whenever a run's end was not seen. `TestAnExecuteThatHasStartedItsRunNeverSaysNotApplied`.

## A limit that was set again after a recovery could stay shut

**Found by** reading. A recovered partition may have lost a limit, and the guide says to set it again. Its work then asks under the new version, and
the gate grants nothing until that has arrived. But to the gate's partition the change was none, so it did not look at its gates. An ask that had
come ahead of the change waited until some other work asked, which might be never.

**Fixed** by looking at the gates after every change. `TestALimitThatARecoveryHasLostCanBeSetAgain`.

## A queue's oldest job was missed among many fairness keys

**Found by** reading. Its age, in lists and in `keelson_queue_oldest_seconds`, was that of the oldest among the first 256 jobs of each priority, or 16 for the metric. With more
keys than that, the backlog of a busy key stood behind them, and the age was too low. And with every priority in use, one look could copy 65,536 rows on the loop.

**Fixed** by looking only at the first job of each of the next turns, since a turn is in the order of arrival. `TestTheOldestIsFoundBehindAnyNumberOfKeys`.

## After a split, the console counted runs twice without a word

**Found by** reading. Both halves count the other's runs until the sweep has passed them. A queue's counts said so, but those of runs did not, and the console showed neither.

**Fixed** by `overcounted` in `Workflows/Count`, and a note under the figures. `TestRunsAreListedOnceInASplitAndCountsSayWhenTheyAreTooHigh`.

## An old disk from a group's days as one replica elected itself, though it knew better

**Found by** a new check, which fired in a test that had always passed. A replica in doubt that has heard all reports takes part again, and may not help a log below
its floor to lead. That was enforced on the votes that it sent. But by its old table it was the only voter, and needed to send none: unless a leader's entries
came within one time-out, it led on the old state, and its new term then counted as having reached the floor. The test had waited for it to serve stale reads, and not to lead.

**Fixed** by holding its vote for itself to the floor too. With the stricter wait, three stories of `TestOldDiskOfAGroupOfOneDoesNotElectItself` fail without that.

## A lone old disk that had started never found its way back

**Found by** asking what follows the known limit, in which such a disk is cut off and starts. When the others returned, it went on leading beside them for good, or followed
with a state of its own, in four cases of six.

**Fixed** as [old-disks.md](../design/old-disks.md) says. `TestOldDiskOfAGroupOfOneThatHasElectedItselfHarmsNoOther`.

## A second recovery hid the first from watches

**Found by** reading. The views remembered only the last leap of their counter, so a watch that had seen changes from before the first was not told that they were lost. One
command is enough for two leaps, where the new half of a split is made from its heir's fork.

**Fixed** by keeping every leap. We first kept one range over all of them, and a second recovery that lost nothing then ended every watch.
`TestAWatchIsToldOfALossThatAnotherRecoveryHasFollowed`.

## A repeated recovery changed its heir

**Found by** reading. Of two survivors with the same log the first in the layout is chosen, and the heir was then put last. So a command that was repeated before the heir had
finished chose the other, and whatever the first acknowledged between its answer and the new layout was lost.

**Fixed** by putting the heir first. `TestARecoveryThatIsRepeatedKeepsItsHeir`.

## What an attack on a secured cluster found

**Found by** reading, and then by trying. [trust.md](../design/trust.md#what-attacking-it-found) has each with its figures.

- A node that had missed a revocation let the token use the whole cluster, and make another. `TestANodeThatMissesARevocationIsNoWayIntoTheOthers`,
  `TestAGatewayThatHasMissedARevocationIsGrantedNoLink`.
- A few megabytes of requests could take gigabytes, by gzip or by empty messages. `TestNoRequestIsUnpacked`, `TestARequestOfCountlessFieldsIsNotDecoded`.
- Another site's page could start a profile. `TestAPageOfAnotherSiteCannotDriveANode`.
- A node checked the role of those who called it, but not of those whom it called. `TestWhoIsLetInAsWhatAndWhatTheOthersAreTold`.
- An operator's connection outlived the certificate. `TestAnOperatorsConnectionsEndWithTheCertificate`.
- Other users of a machine could read replicas, and own a witness. `TestOtherUsersCanEnterNothingInTheDataFolder`, `TestRefusesAnotherUsersFile`.
- A claim under the number of another request made a view panic, which a node caught and logged. `TestAClaimUnderAnotherRequestsNumberGetsThatOnesReply`.

## Three addresses founded a cluster with one copy of everything

**Found by** reading the help while following docs/operations.md. With three nodes in `KEELSON_ADDR` and no `--nodes`, `keelson cluster init` and
`keelson restore` used only the first that answered, and so chose one replica. The other two would then join by themselves, and the status would show three nodes that are up.

**Fixed** by founding on every address that is given, and `init` now prints the number of replicas. `cluster.txtar` shows that all addresses are passed on.

## The worst outage raised only warnings

**Found by** reading the alert rules. `KeelsonNoLeader` looks at replicas' series, and a node that is down has none. So it fired when a partition had lost
most of its nodes, and not when it had lost all. With the whole cluster down there was no critical alert.

**Fixed** by `KeelsonClusterDown`, and by `KeelsonPartitionsMissing`, which compares the partitions that report with the number in the layout. Both are in `alerts_test.yml`.

## gRPC's health check said SERVING without a majority

It only asked whether the node had a cluster, so a balancer would go on sending requests to a node that was cut off.

**Fixed:** it says `NOT_SERVING` while none of the node's replicas knows a leader. `TestHealthIsNotServingWithoutAMajority`.

## The TypeScript SDK's first review

**Found by** reading it beside the Go SDK, and by [writing a small application](../design/typescript.md). The tests are in `sdk/typescript/test`, but for the third.

| bug | fix | test |
|---|---|---|
| A transaction committed without one of its writes, if that failed and was not awaited, or was made in a `forEach` after a read. Only an unhandled rejection told of it. | Either fails the transaction. | "commits no part of a transaction that has not awaited…" |
| A write's `idempotencyKey` was ignored in a transaction. | It is refused. | the same |
| With `NODE_TLS_REJECT_UNAUTHORIZED=0`, the token went to any server, in spite of the CA file. | The check is always on. | `TestNodesEnvironmentCannotSwitchOffTheCheckOfCertificates` |
| About 8,000 waiting requests filled a partition's room, and kept out the claims of a worker on the same client. | A worker's requests need no room. | "is not kept out by its own client's waiting requests" |
| Calls piled up without bound at the socket of a node that did not read, also those that had been given up. | They wait before the socket, and are then known not to have applied. | "holds calls back from a node that reads none…" |
| A request that gave up stayed in line for room, and a timed-out commit's reads were retried for ever. | Both end. | the other two in `connection.test.ts` |
| `execute` said "not applied" of a run that it had started. | "Outcome unknown" | "is not called unapplied…" |
| A counter beyond 2^53 was rounded. A `Map` or `Set` was stored as `{}`, and `NaN` as `null`. | Errors | "rounds no counter", "stores no value that JSON would empty" |
| Names with half of a surrogate pair were all one name, and a step with such a name could not be replayed. | They are refused. | "refuses what cannot be sent…", "records no step under a name…" |
| An error whose `message` was no string threw inside the SDK, where nothing caught it. | It is described. | "…even with an error whose message is no text" |

## The conformance suite's Go worker froze too late

**Found by** `TestAFrozenWorkerIsFenced`, once, on a busy machine: a step started after the worker was woken. The subject sends itself SIGSTOP, but another thread may take
that. In a small program the sending thread went on 98 times in 100. So the worker could pass its next check of the lease, rightly, and freeze before it told of that.

**Fixed** in the subject, which now waits for SIGCONT. The test's checks are as they were.

## An HTTP error with no code and no outcome

**Found by** `make verify`, about once in 20 s: a bare 504 for a request with a time-out of a few milliseconds, and a bare 499 from a node that was ending. No data was harmed.

**Cause.** Connect looks at a call's context just before the handler, and returns that context's own error, which has no code of ours.

**Fix.** The interceptor looks first, and says `unavailable`, not applied. If the context ends between the two looks, it says that the outcome is unknown.

**Test.** `TestACallThatIsOverBeforeItBeginsSaysThatItWasNotApplied`.

## A pop said "empty" after a split, while jobs were ready

**Found by** reading, and listed as a limit of splits until it was fixed.

**Cause.** A command names one slot, which the lower half keeps. So a pop that was meant for a whole partition was never told that half of it had gone. That
struck a client of a cluster with one partition, which pops without counting first, and any client whose count came before the fork and its pop after.

**Fix.** A pop that has found nothing, and will not try again, asks for the count of the slots that it meant, and looks in both halves if they have moved.
That costs an empty pop one read. Lists, scans, counts and watches name all their slots already. The TypeScript SDK has only pops that wait, and those try again.

**Test.** `TestAPopThatDoesNotWaitFindsTheUpperHalfOfASplitThatItHasNotHeardOf`.

## Half-deleted copies of a backup passed for whole

**Found by** reading. A node that was sent one backup and then another deletes the first one's copies. If it was killed meanwhile, a folder with files missing still
had the name of a whole copy. A later restore of that backup sent nothing, and its founding failed every time.

**Fix.** They are renamed into the trash first, as a replica's folder is. `TestCopiesThatWereHalfDiscardedAreSentAgain`.

## A replica that knew of its damage counted as healthy

**Found by** `make verify`, which had flipped bits in a table's file. A compaction met them, and `keelson cluster wait` went on succeeding for 4.5 s, so the next fault came too soon.
No answer was wrong.

**Cause.** The store's failure reached the replica only with its next flush, and an idle replica has none.

**Fix.** Each tick looks. **Test.** `TestDamageFoundAwayFromTheLoopStopsAnIdleReplica`.

## Branches that ended larger than they had said overfilled a history

**Found by** reading. In the test, twelve branches that each popped a job of 0.9 MiB in another partition left no room for their join. So did twelve visits whose
attempts were larger than announced.

**Cause.** Home kept room for what a step said of itself, but let its site use all the room there was.

**Fix.** A branch's site may use only what is kept, which is 4 KiB more than the step says. If that is too little nothing is applied, and the site says by how much.
The worker hears of a conflict, and home keeps enough for the next attempt, or refuses it as too large. The main line is out alone, and is as it was.

**Test.** `TestBranchesThatAreOutTogetherAndEndLargeDoNotOverfillTheHistory`.

## A first step was put off by the age of its run

A step is put off by half as long as it has been due. The first one counted from the run's creation, so after a delayed start or a continue-as-new its very first
postponement could be 30 s. An activation now says since when the run has been due, and both SDKs count from there.
`TestAWorkerIsToldSinceWhenARunHasBeenDue`, `TestAFirstStepIsPutOffByHowLongItsRunHasBeenDueAndNotByItsAge`.

## A dead worker's lease ended only after a wave of deadlines

Leases stood on one agenda with timers, which is handled oldest first and at a [rationed pace](../design/backlogs.md). So the runs of a worker that died during a wave were freed
only when the wave had drained. Workers' leases now have an agenda of their own, with the same ration. Jobs' leases can be a wave themselves, and stay where they were.
So does the end of a visit: a run whose worker died in the middle of one still waits for the wave. `TestADeadWorkersLeaseDoesNotWaitBehindAWaveOfDeadlines`.

## Budgets counted bytes on the wire, and not what they decode to

**Found by** an attack: a transaction of 61,440 empty records is 120 KiB on the wire, 1.5 MiB once decoded, and as many rows to write. Hundreds fitted every budget at once.
They also starved other clients. An entry took eight of them, and a small command waited for one from each of the other lines.

**Fix.** A command counts as at least 32 bytes for each field, in three places.
- The leader's queue and its entries. The check of a command's format walks its fields anyway. Past half of the queue, one request cannot take more than a line's share, and
  commands of up to 1 KiB still go into an entry that heavy ones have filled.
- A gateway's route, for commands of over 4 KiB. Otherwise hundreds of them stood on the link, to be decoded before anything behind them.
- The HTTP API counts the fields of a body of over 2 KiB before it decodes them. Requests of over 1,024 share 32 MiB, and wait undecoded for it.

One node on a virtual machine of 8 cores, `flood` for 12 s beside `keelson bench kv --swap --rate 500`. Each figure is one run. An ordinary flood of small puts takes it to about 1,000 MiB too.

| | the node's peak, MiB | the good client's p99, s |
|---|---|---|
| `-kind records-http -clients 800`, as it was | 6,748, 5,071, 5,059 | 13.8, 14.9, 11.1 |
| with the leader's part, and each request charged to the lobby once decoded | 3,386 | 1.5 |
| with the gateway's too, and a refusal once decoded | 3,199 | 0.87 |
| **as it is** | 998, 1,067, 1,027 | 0.43, 0.42, 0.57 |
| `-kind records -clients 200`, as it was | 1,629, 1,805, 1,697 | 23.0, 25.6, 26.5 |
| with the leader's part alone | 1,182 | 1.7 |
| **as it is** | 958, 1,046, 1,065 | 0.53, 0.65, 0.67 |

**Wrong guess:** that it would do to count a request once it is decoded. Both ways of that held a heap of about 1 GiB, and the rest was probably garbage. With the lobby,
which closes connections, only one transaction was answered in 12 s.

**Left.** One such transaction holds the loop for tens of milliseconds, so even one connection that sends them raises another client's p99 to 0.3 or 0.4 s.

**Tests.** `TestCommandsOfManyFieldsCountByThoseAndHoldUpNoSmallOne`, `TestARouteCountsLongListsByTheirItems`, `TestRequestsWithLongListsWaitUndecodedForRoomThatOthersDoNotNeed`.

## One slow clock cut retention short

**Found by** `verify/`, on five machines with one clock an hour slow: records written just after a split were kept for 2.89 s of their 3. The guarantees
admitted such a loss only after an outage. In the simulator, a record that was written after one of 6 s went after 7 ms of its 2 s. After a split that lost 163 ms, one went after 1.84 s.

**Cause.** To the new half, a split is a short outage. Its replicas count from when they opened the state, so the time since the fork is known only from
wall clocks. If the first majority has the slow one, log time trails by that long until the third is heard. `Lag` knew of it, but streams and changes
ignored `Lag`, and no retention was guarded where it falls short.

**Fix.** All retention counts on [a clock that does not jump](../design/log-time.md#retention-has-a-third-clock).

**Tests.** `TestRecordsKeepTheirAgeWhenLogTimeCatchesUp`, `TestRetentionCountsOnlyTimeThatHasPassed`, `TestLogTimeThatCatchesUpRemovesNoRunAndNoSignal`.
Every seed of the simulator now checks the age of records that go, but none of 64 met this bug when it was planted again.

## A removed node passed on a revoked token's calls

**Found by** `make verify`, once, with seed 2852: a stale read succeeded 8 ms after every node had confirmed that its token was revoked. It went through a node that was being removed. The logs do not show
the moment of the removal, so the cause below is inferred. The test shows that it was a real way in.

**Cause.** A revocation asks the nodes in the layout. A removed node is not there, and nobody tells it so until it next dials. It was granted no new links, but kept those that it had.

**Fix.** Each node closes its gateways' links when it learns of a removal. And a dialer's version is judged after its link has waited for a leader, not before.

**Test.** `TestARemovedNodeThatHasNotHeardIsNoWayIntoTheOthers`. The second change has no test of its own.

## A review of the memory budget for clients

Reading `internal/node/lobby` showed no data race, no cycle of locks and no leak. `TestNoMemoryIsLostWhateverGuestsDoAtOnce` now looks for those at random. It did show these:

- **A request could wait for memory that it held itself.** When the replies of many partitions had to wait, each reserved the five copies that encoding takes, though a request needs those once. Of 32 replies of 1 MiB,
  16 took 96 MiB, and the others waited for more, which by the code ends only when the connection is closed as stalled. They now reserve in turn, and take 37 MiB. `TestRepliesThatWaitTogetherReserveNoMoreThanOneAfterTheOther`.
- **A waiter kept its place by what its connection had once held.** A client whose large calls had all been answered stayed behind every request of a flood, for the sake of a kibibyte, and nothing was read from it meanwhile.
  It now moves up. `TestAWaiterMovesUpWhenItsGuestGivesMemoryBack`.
- **A connection that left while room was being made was closed all the same**, and counted as evicted. A handler may just have taken it over. `TestAGuestThatLeavesWhileRoomIsMadeIsNotClosed`.

## Abandoned pops used up the attempts of new jobs

**Found by** stopping consumers and then pushing: the new jobs became dead letters that no handler had seen. **Cause:** a pop stayed parked after its caller had gone, and
the job that it leased was released like one that had failed. **Fix:** the pop is [abandoned in the log](../design/abandoned-pops.md). `TestAnAbandonedPopCostsNoAttempt`.

A relative: the leader looked for a withdrawn pop or claim only among those that were parked. One that had just come, or was in an entry, was parked afterwards, and took
the next job or run for a client that had died. `TestAPollThatIsWithdrawnBeforeItIsParkedTakesNoWork`.

## The command line, and leases without an end

- **A push from the command line did not match the same push from an SDK** under one idempotency key, since the flag spelled out the default number of attempts. It now
  leaves it out. The script `queue.txtar` has the case.
- **`cluster status` outlived its time-out** when nodes were frozen, since each address got at least three seconds in turn. All are now probed at once, under one deadline.
  `TestFrozenNodesDoNotUseUpTheTimeOut`.
- **A lease could last a hundred years**, and so outlive its token. Leases now have a longest length, and an admin can end those of jobs. The script `queue.txtar` has both.
## Parallel steps lost failures and compensations

**Found by** using the SDK as a newcomer would.

**Causes.** A branch that continued as new hid another's failure, since Go's SDK looked for that request anywhere in the joined error. With nested parallel steps, home refused the step of
the 257th branch, and then its failure too, for which it had no room either, so the worker ended the run without compensations. Very deep nesting did the same, through the length of a branch's name. And a wait's outcome was recorded
whatever its size: in parallel, twenty results of 1 MiB made the run too large to hand to a worker, and one after another they used up the room that is kept for compensations.

**Fixes.** A failure wins over a request to continue, in both SDKs. The worker counts open branches, and refuses a parallel step as a whole, before any arm begins. Home checks for room when a wait ends, and
records a refusal if there is none. A signal then stays unread.

**Tests.** The story `branches`, `TestARunThatMeetsALimitIsCompensated`, `TestWaitsForLargeResultsOfChildrenLeaveRoomForCompensations`, `TestASignalThatDoesNotFitInTheHistoryIsKeptForTheNextGeneration`.

## A call began after a cancel

**Cause.** A worker hears of a cancel in home's answer to a step. A step that had lost a conflict in another partition was answered by that partition, which knows nothing of cancels, and a call goes home only after its code has run.

**Fix.** If a branch's last answer came from a site, a call first asks home. Other steps, and so the booking, pay nothing.

**Test.** `TestNoCallBeginsAfterAStepThatSucceededAtItsSiteAfterACancel`.

## A fork lost its children

**Cause.** The SDKs waited for the id that the code had passed to the child's start. In a fork, code that names a child after its own run's id then names a run that does not exist. And a child obeyed
only its parent's cancel, so canceling a fork left the children that it had taken over running.

**Fix.** The id comes from the recorded start. A fork remembers the runs whose effects it has taken over, and its cancel names them.

**Tests.** The story `operators`, and `TestAForksCancelReachesTheChildrenThatItHasTakenOver`.

## A call could kill every worker, or hang, while its run looked healthy

**Cause.** Nothing counted the leases that a run had lost, and Go's worker waited for a step's code for as long as that took.

**Fix.** See [crashing-runs.md](../design/crashing-runs.md).

**Tests.** `TestACallThatKillsItsWorkersIsPausedAndNoOtherRunIs`, and the story `stuck-calls`.

## An old folder answered, and then expelled the healthy nodes

**Found by** putting back a folder from a cluster's days on one node, and one that was copied after `cluster recover`. **Cause:** a lone voter waited only two seconds for others, and layouts were ordered by version alone.
**Fix:** [it waits for every node that it knows of, and layouts carry their ancestry](../design/two-histories.md). `TestAFolderFromTheDaysOfOneNodeWaitsForTheNodesThatItWasToldOf`,
`TestAFolderThatWasCopiedAfterARecoveryWaits`, `TestANodeWithAnotherHistoryStopsAndHarmsNoOther`.

A relative: a lone voter that found out that it had strayed was rebuilt like a damaged one, and its folder, with the only copy of what it had acknowledged, was then deleted. It is now kept.

## Versions went back after a restore

**Cause:** a recovery put the counter of a restored cluster eleven days ahead of the clock, which the next restore counts on. A relative: a restore went by log time, which one slow clock can hold at the time of the backup.
**Fix:** [a recovery's leap stops at the time, and a restore goes by the median of its nodes' clocks](../design/two-histories.md#counters). `TestVersionsAndFencingTokensNeverGoBackThroughRestoresAndRecoveries`.

## One request could stop a partition

**Found by** reading the views for loops and rows whose size a client controls, and trying them. [entry-budget.md](../design/entry-budget.md) has the design and the numbers.

- **A refused remote step kept the key's value in its run's row**, for each branch, and the store held every replaced copy of that row until the entry ended. The refusal now has only the key's name and
  version, and the store keeps only small rows for reuse. `TestRefusedRemoteStepsKeepNoValuesInTheirRun`, `TestReplacedLargeRowsAreNotKeptUntilRecycle`.
- **A cancel went down a tree of runs by recursion, in one command.** It is now a loop, which leaves the rest to later entries. `TestACancelGoesDownATreeOverManyEntries`.
- **Forks and waits multiplied large rows.** `TestManyForksOfALargeRunTakeManyEntries`, `TestALargeResultReachesItsWaitersOverManyEntries`.
- **The cron parser accepts a field with no value**, and its search then tries every minute of five years. `TestACronFieldWithoutValuesIsRefusedWithoutASearch`.
- **Loops that were bounded by rows were not bounded by bytes:** a transaction's operations, a step's outbox, trimming the change log, forgetting replies, releasing a lease's runs, a claim, reading the workers'
  leases, and pages that pass over rows. Forgetting a run's children, voiding leases after a recovery, and listing a few slots' schedules had no bound at all. The files `budget_test.go` have their tests.
- **A claim that was sent again cost the leader all its runs' histories as they were by then**, for each copy, and was not counted. `TestARepeatedClaimOfRunsThatHaveGrownIsBounded`.
- **A leader did unbounded work in one turn of its loop:** answering woken reads, answering the readers of a busy key, judging parked claims, and reading the outbox, all of which it read again
  whenever a full channel had room. `TestCostlyReadsAreSpreadOverTurnsOfTheLoop`, `TestReadersInLineForALargeKeyGetOnlySoManyBytesAtOnce`, `TestManyWideClaimsAreLookedAtOverTurnsOfTheLoop`,
  `TestALongOutboxOfLargeMessagesIsReadInShares`.

## What the budget of an entry missed

**Found by** a second reader of the views and the leader, who had not written the budget.

- **Readers of a busy key cost readers times writes.** Each was given a guess that went through every queued write. 4,000 readers who lost their patience together, behind 200 commands of 256 adds, held the leader's
  loop for 37 s, and now for 20 ms: a turn of the loop makes only so many guesses. `TestReadersOfABusyKeyDoNotEachGoThroughAllItsWrites`.
- **Copies of a claim were counted at their run's old size.** A step later in the same entry made the run grow, and the leader then built a full reply for each: 100 MiB for 200 copies and a step of 512 KiB.
  `TestCopiesOfAClaimWhoseRunGrowsInTheirEntryGetOnlySoManyBytes`.
- **Costly renewals kept out all other commands**, since a renewal that was left out always went first. `TestCostlyRenewalsKeepNoCommandOutForAsLongAsTheyLast`.
- **The sweep after a split never ended** while a writer added over 512 rows an entry in front of it, as at the end of a stream. Until it ends, undelivered messages are not trimmed.
  `TestASweepOvertakesAWriterWhoAddsRowsInFrontOfIt`.
- **Scans stepped over any number of the other half's rows.** They now give up after 4 MiB, and each caller notes where. See the tests in `split_test.go` that end in `OfTheOtherHalf`.
- **Work decides where an entry stops, but was no part of the format.** A build that read one more row would have passed every test, and in a mixed cluster applied other commands of a full entry. The saved logs now have each entry's work.
  Within one build we found no difference: with the work written into a row of each entry, the digests of 26 simulated seeds still agreed.
- **Smaller ones.** A run's end wrote its result for 64 followers at once. Each abandoned pop went through the whole line of parked ones: 709 ms for 1,000 and 60,000, and now 23 ms (`TestALineOfPopsIsWalkedOnceForAllThatAnEntryAbandons`). The leader read the stored replies of
  any number of repeated polls in one turn. Forgetting a session of one command could delete a thousand rows. An operator's refusal did not cover the work for a copy of a pop or a claim.

## Signals and jobs were accepted, and then vanished

**Cause.** The end of a run deleted its unread signals and its signals' keys. A signal from an outbox to an ended run, an early signal whose run never came, and a job or a start whose id was taken were
dropped, since there was nobody to refuse to. A payload that did not decode was handed to the code as an error, which failed the run.

**Fix.** See [signals-and-ids.md](../design/signals-and-ids.md).

**Tests.** `undelivered_test.go` in the workflow view, the simulator's carts, and the stories `signals`, `signal-with-start` and `bad-signals`.

## A start gave the result of another input

**Cause.** A start compared only the id. A parent kept one row for each child's id, so a second start with that id was ignored while the first child ran, and its wait got the first one's result.

**Fix.** A start compares the workflow and the input, and has policies for the rest. A child's row, and the waits for it, name the uid that its start gave it.

**Tests.** `TestIDPolicies`, `TestEachStartOfAChildGetsItsOwnAnswer`, and the story `run-ids`.

## Deploys: a double charge, and runs that needed an operator

**Found by** following the guide on versions as a new user. A step was added in front of a call that was under way and not recorded. The call moved to the next place and got a new key, and the new
step got the old one. And an old worker beside a new one paused every run that it could not replay, or went past a marker that it did not know, onto a path that only old code had.

**Fix.** [Versions that workers declare, keys made from names, and blocked runs](../design/deploys.md). `TestACallUnderWayKeepsItsKeyThroughADeploy`, `TestOldAndNewWorkersSideBySideNeedNoOperator`, and the deploys in `make chaos`.

Relatives:

- An input that did not decode, a result that could not be stored, a step on two routes, and a misused `Run` each failed the run for good. They now block it. `TestAMistakeThatADeployCanMendIsNotRecorded`.
- A call that was only put off was forgotten at the next claim, so the history did not show that it may have been made. An open call is now always shown.
- After a rollback, the old code set aside a signal that the new code had read and begun a call for. It now leaves such a run to the newer version.

## What the flaky tests were hiding

**Found by** `make test` on a crowded machine. [flaky-tests.md](../design/flaky-tests.md) tells how.

- **A repeated restore raced the last call of the interrupted one**, which renamed or deleted files under it. Calls for one partition's copy now take turns, and a chunk for a copy
  that is whole is no error. A node that was closed also gave up its folder while such calls still ran. `TestNothingOvertakesTheWorkOfAnInterruptedRestore`, `TestAChunkForACopyThatIsWholeIsNoError`.
- **One seed gave snapshots of two sizes.** Pebble begins to flush a large batch by itself. The flush that the store asked for then either joined that one or followed it, which put one more record
  in the manifest. A repeatable store now waits for the first. `TestARepeatableStoreWritesFilesOfTheSameSizesEveryTime`.
- **A split kept half of its keys waiting for about 74 syncs in a row.** `TestASplitWaitsForFewSyncsHoweverManyTablesThereAre`.
- **A slow split ended workers' leases in the old half**, so that all their calls were made again. A worker renews in one half after the other, and so sent the old half nothing while it waited for the new.
  Each half now gets renewals of its own as well, in both SDKs. `TestALeaseIsRenewedInOneHalfWhileTheOtherIsSilent`.
- **On a slow disk, `cluster recover` broke off, and healthy nodes were said not to have confirmed a revocation.** A new replica took 32 syncs in a row, and a node saved one layout twice, syncing
  every folder above its own in turn. `cluster init` and `cluster recover` now also allow a minute for each node by default. `TestAFoundingWaitsForFewSyncs`, `TestReplicasAreFoundedSideBySide`,
  `TestALayoutThatIsOnTheDiskIsConfirmedWithoutAWrite`.

## Splits and elections on slow disks

- **A split still failed requests when syncs took hundreds of milliseconds**, since the new half waited for 30 in a row. [It now waits for four](../design/splits.md#the-pause-counted-in-syncs). `TestAChildLeadsAfterFewSyncsInARow`.
- **A group whose syncs took 800 ms never elected a leader.** An election needs two in a row, and Raft gave each up for the next before they had ended. `TestAnElectionOutwaitsSlowDisks`.

## The SDKs' shape let mistakes pass

**Found by** using the Go SDK as a newcomer would. [client-api.md](../design/client-api.md) has the new design.

- **A step whose swap was lost reported success**, and its other writes applied. `TestAFailedConditionFailsItsTransactionEvenIfTheErrorIsDropped`.
- **A write through the client inside a `Commit` applied at every attempt.** `TestAWriteThroughTheClientIsRefusedInsideATransaction`.
- **Errors matched by their text**, and lost their types. `TestAFailureIsKnownByItsCodesAndNeverByItsText`.
- **A second struct of options dropped the first**, and an answer inside a step's result was never filled in. `TestASecondStructOfOptionsIsRefused`, `TestAPendingIsFilledInAtAnyDepthOfItsOwnStepOnly`.
- **A type's codec was skipped for pointers, slices and fields.** `TestACustomEncodingIsNeverSkipped`, `TestNoPayloadPassesTheCodecBy`.
- **An add ignored its TTL**, and a lookup after a write in a transaction said that the key never expires. `TestAnAddHonoursItsTTLAndALookupAfterItKnowsTheExpiry`.
- **A string from TypeScript reached Go with quotes.** The story `keys` of the conformance suite.
- **A consumer that was told to stop waited for its whole lease** while the cluster was down, in a group and on a queue. `TestConsumersStopWhileTheClusterIsDown`.

## Workflows, tried again from the docs alone

**Found by** about a hundred small Go programs against one node with four partitions, written by someone who had read only the docs. The earlier wrong answers of workflows were tried again, and were gone.
Besides those, 450 random workflows with versions, loops, branches and compensations were passed among workers of three versions, which were cut off, stopped or had their run paused during a call 1,132 times in all.
No call changed or shared its key, was left out, or was abandoned for another path. Four runs were paused after five deaths, [as documented](../../docs/guides/crashes.md). These five were new:

- **A signal for a paused run vanished when that run was forked, replaced or terminated**, and its repeat was called a duplicate. The view ends an open wait without a worker, and counted that as read.
  It is now set aside if no step has followed and no call can be under way. `TestASignalThatEndedAWaitOfAStoppedRunIsNotLostWithIt`, and the story `signals`.
- **A signal was dropped as a duplicate of one with another name.** Keys now count by name. The same story.
- **Calls from goroutines that took turns under a mutex got each other's results at a replay**, since only steps that overlapped were refused. The first fix ended a second such goroutine, for which the workflow then waited for ever, and made `Now` panic in one. `TestMisusedRunWaitsForADeploy`.
- **A struct with no exported field came back as zero** if it was a field or an element. The check for data in unexported fields now refuses it.
- **Another workflow's `ContinueAsNew` began the same workflow again**, with the other's input. `TestAMistakeThatADeployCanMendIsNotRecorded`.

These remain, and [the guide](../../docs/guides/changing-code.md) now says so. A renamed field of a stored type reads as zero. A call under way gets a new key if it, or its `Parallel`, is renamed without a version.
Version 2 can be true for a run that had false for version 1. A run that continues as new can go back to older code.

## The clients' budget counted memory too late, or not at all

**Found by** floods of padded reads, of requests that never end, and of JSON readers, the first two of which took a node past 4 GiB. **Cause:** memory was counted after it was allocated, a waiting call kept its whole
frame, and the first clients to come could fill a route or a leader. **Fix:** [reserve first, and make the heaviest wait](../design/client-memory.md). `TestAWaitingReadDoesNotKeepTheFrameThatItCameIn`,
`TestLargeWaitingReadsLeaveRoomForOtherClients`, `TestRequestsThatNeverEndWaitForMemoryAndALighterOneDoesNot`, `TestReadersOfALongStreamTakeTurnsAtTheBudget`, `TestAMessageThatMakesNoProgressIsTimedOut`.

## A saturated leader rebuilt its replicas too slowly

**Found by** `verify` beside Tidewell's peak, with moves and splits during a rebuild. A leader at the limit of its CPU made nine large entries a second. Its snapshot of 490 MB took 80 s, where one of 335 MB had taken 6,
and its two learners then needed two minutes and more for the log.

**Cause.** All of catching up was counted in turns of the leader's loop, which normally take a millisecond or two, and then took 110. Four chunks were in flight, each for two turns. The pace counted ticks, of which a slow loop drops
most. It kept no credit beyond 256 KiB, which is less than one such entry, and two learners shared what was meant to let one gain.

**Fix.** The pace counts time and each follower that lags, and a burst or a read of the log may be as large as one turn's share. A receiver that is kept waiting asks for up to 16 files at a time, under the same cap on bytes.

**Test.** `TestASaturatedLeaderRebuildsTwoReplicasAtOnce`, in virtual time, with 50 MiB of state. Before, the snapshots took 13.1 s, and the replicas were not rebuilt after 100 s. With the new pace
they were after 16.4 s, and with more files as well after 6.5 s.

## A search for wrong answers that we had admitted

We read this journal, the limits in the docs and the code's comments for every known way to get a wrong answer, or to lose data, without an error.

**Bugs, now fixed.**

| what was admitted | now | test |
|---|---|---|
| A write through the client between a workflow's steps applied at every replay, and a read there could differ each time. | Either blocks the run. | `TestTheClientIsRefusedBetweenAWorkflowsSteps`, the story `mistakes` |
| A transaction that read a key through the client, and put it through its `Tx`, could undo another's write. | It is refused. | `TestATransactionCannotOverwriteAKeyThatItReadThroughTheClient` |
| The Go string `123`, as a run's input or a result, was a number in TypeScript, and an empty one was `undefined`. | Go stores such a string as JSON there. Keys, records and jobs are as they were, since TypeScript demands a codec for those. | `TestAStringInARunIsNeverStoredAsSomeOtherValueInJSON` |
| A Go struct with some exported fields lost the others. | It is refused if one of those holds something, unless that is a lock or is tagged `json:"-"`. | `TestAnUnexportedFieldThatHoldsSomethingIsRefused` |
| TypeScript rounded a whole number beyond 2^53 inside an object. | It is an error. | "rounds no whole number inside an object" |
| `PopFrom` returned a job whose lease had run out on its way. | It extends the lease first, as `Pop` does. | `TestPopFromReturnsNoJobWhoseLeaseRanOutOnItsWay` |
| A stale read could miss a step that its client knew of from the run's end or history, or from a claim. Only a step's own answer had been [covered](#a-stale-read-could-miss-the-clients-own-step). | Those also send the next stale read in each partition to its leader. | `TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps` |
| `keelson queue ls` showed counts that a split had made too high. | It says "at most". | `TestTheListOfQueuesSaysWhenItsCountsMayBeTooHigh` |

**Fixed before.** Keys that moved with a deploy, and errors that matched by their text ([worker.md](../design/worker.md)). Histories that visits, popped jobs or parallel waits overfilled. Counts of runs after a split,
which say that they may be too high. A late copy of an empty pop that leased a job ([duplicate-detection.md](../design/duplicate-detection.md)). Timers and retention that ended early after an outage.

**An operator's choice.** `cluster vouch`, `recover` and `refuse --force` can lose writes, and need `--force`. `token revoke` names the nodes that have not heard. A restore revives tokens and reuses offsets, and a fork repeats calls
and has another id than its copied steps had. Those two commands said nothing of it. Now a restore warns, and a fork's help does.

**What no check can close.**

- A node that is put back together with all that it could know: [the proof](../design/two-histories.md#what-no-rule-can-close) also covers a virtual machine's snapshot, and a folder that was left with its witness.
  Likewise a damaged last write in a group of one after a reboot, and clocks of which most are wrong.
- A worker or a job's holder that is frozen just after it has checked its lease, a lease from a transaction's pop that is over when it arrives, and a cancel that crosses a call. All are messages on their way, and are fenced.
- A call that is under way while it is renamed without a version. No record of it exists yet, and making one would cost every call a commit.
- Code between steps that reads a clock or other outside state, unless its steps then differ from the history.
- In Go, a request from a goroutine that a step or a workflow has started, under an unrelated context. Only profiler labels pass to a new goroutine. Setting one for each attempt takes 3 allocations, and replaces
  the user's own. One label for all attempts would be free, but would refuse for ever a background goroutine that some step happened to start.

**Bounds and rules that are stated, and stay.** Idempotency keys and signals' keys are forgotten after their retention, and the oldest undelivered messages are deleted and counted. A schedule makes up for one missed start.
An error without a code matches nothing after a step, from the first time on.
Metrics may miss an entry at an election or count twice after a split, and a trace may lack a wait.

## A newcomer with TypeScript, HTTP and the command line

Someone who had read only the docs and the type declarations wrote small programs against `keelson dev`, with one partition and with four, and tried to get a wrong answer without an error.

**What held.** A call kept its key through a deploy, and 100 runs ended under old and new workers side by side. Unread, late and undecodable signals, and a job whose run id was taken, were all listed as
undelivered. Abandoned pops cost no attempt. A lost swap failed its step, awaited or not. A taken id was refused. A failing branch was compensated beside one that continued as new, and so were runs with
too many branches or too large results. A call that killed its workers was paused after four deaths. A missing `await` on a step blocked the run, and a `catch` did not hide that. None of 26 secret words
that were given to a client with a codec, as values, inputs, results and failures, was in `keelson debug log` or in any file of the node.

| the wrong answer | now | test |
|---|---|---|
| A signal was dropped as a duplicate of a signal of **another name**, if both had the same key, such as their order's id. | The name is part of the key. | the story `signals` |
| `put(client, key, next, { ifValue: await get(client, key) })` had no condition if the key was absent, so all who raced to create it won. Likewise `ifVersion: entry?.version`. | A condition that is `undefined` means "absent". Code that only passes an option on gets a conflict, which is at least an error. | "an ordinary slip", in `data.test.ts` |
| Two handles with different prefixes used one group name. Each consumer got the other's records, decoded them as its own, and moved the group past them. In both SDKs. | `invalid`, before the join, so that the first consumer is not harmed. | the same, and `TestAConsumerGetsNoRecordsOfAnotherHandleWhoseGroupHasTheSameName` |
| Discarding a dead letter whose id was empty or missing deleted all of them. In both SDKs, and over HTTP. | `invalid`. There are `DiscardAll`, `RedriveAll` and `{ all: true }`, and HTTP needs a `limit`. | the same, `TestAJobsLifeFromPushThroughDeadLetterToAck` and `TestTheExamplesInTheDocsPrintWhatTheySay` |
| An `Error`, the `Response` of a `fetch`, an iterator and an object with only private fields were stored as `{}`. An invalid `Date` became `null`, a function nothing, and a string given to `bytes` no bytes. | Refused. | "an ordinary slip" |
| `text` changed half of a surrogate pair, and bytes that are not UTF-8, into U+FFFD. | The first is stored as JSON, and the second is an error. | the same |
| In an array, `undefined` came back as `null`, and the types did not say so. | They do. Refusing it would block every step that returns a `Promise.all` of sends. | `types.ts` |
| A missing name became the key `carts/undefined`. A missing delta added 0, a counter took 1.5, `ttlMs: 0` meant for ever, and an empty idempotency key meant none. A write's pending answer became `[object Object]` in a template string. | Refused. | "an ordinary slip" |
| A read with both an offset and a time ignored the offset. In both SDKs. | Refused. | the same, and `TestAReadCannotBeginBothAtAnOffsetAndAtATime` |
| Go read TypeScript's `null` as 0, `false` or an empty struct. | An error, unless the type can be nil or decodes itself. | `TestNullIsReadOnlyByATypeThatCanHoldIt` |
| `--uid ''`, `--idempotency-key ''` and `--namespace ''`, as from an unset variable, were taken as not given. | Refused, and so is `--key ''`. | `kv.txtar` |

**Fixed afterwards.**

| the wrong answer | now | test |
|---|---|---|
| `SyncGroup` saved an offset beyond the stream's end, so the group would skip records. | `invalid` over HTTP and gRPC, also inside a transaction. The check has since [moved to the leader](#wrong-answers-in-the-sdks-that-had-only-been-written-down). | `TestAGroupSavesNoPositionBeyondTheEndOfAStream` |
| A function that nobody awaited began a step after the run's code had returned, and the run completed without it. Go said nothing, and TypeScript gave a warning that any other could crowd out. | In TypeScript it blocks the run, if the function has waited only for promises that were ready. Otherwise, and in Go, the worker logs an error with the run and the step. | "a step just after the end" and "starts a step after its end" in `workflows.test.ts`, and `TestWhatAGoroutineDoesTooLateIsReportedByName` |
| The error for a `Tx` that was used too late did not say which, and in Go it went to a goroutine that nobody listened to. | It names the step, or what the transaction wrote first. Go logs it too. | the same Go test, and "names the transaction" in `data.test.ts` |
| In TypeScript, a step inside a call or a commit left the run "running" until the time-out. The worker waited for the outer step's code, which waited for a step that never settles. | The worker stops waiting for code that has blocked its own run. | "a step inside a call that has an hour" |
| Go rounded a whole number beyond 2^53 that it decoded into `any`. | The read fails. | `TestAWholeNumberIsNotRoundedIntoAnInterface` |
| Go stored an error, or another value with hidden data, as `{}` if it was in an interface. Likewise a `big.Int` field of a struct that was passed by value. | The first is refused, and the second is stored. | `TestAValueInAnInterfaceIsNotStoredEmpty`, `TestJSONThatIsDeclaredOnAPointerIsUsedForAValue` |
| A transaction could overwrite a key that it had read through the client by a scan, or after 4,096 other reads. In both SDKs. | A scan counts as a read of every key that it could have found, and too many reads count as a read of all keys. | `TestNeitherAScanNorManyReadsHideAReadThroughTheClient`, and "neither a scan nor many reads" in `data.test.ts` |
| A cancel during the last call before a continue-as-new ended the run as canceled, without that generation's compensations. In both SDKs. | A run with compensations records that call first. If it is canceled, it does them and ends. | `TestACancelDuringTheLastCallIsCompensatedThoughTheRunWouldContinueAsNew`, and "does not continue as new" in `workflows.test.ts` |
| A transaction that dropped the error of a value that did not decode went on to overwrite it. In both SDKs. | The transaction fails. | `TestAFailedReadFailsItsTransactionEvenIfTheErrorIsDropped`, and "catches the error of a read" in `data.test.ts` |
| Go stored the values of a `map[string]big.Int` as `{}`. | Refused. | `TestTheValuesOfAMapAreNotStoredEmpty` |
| A run could start itself as its child, with `IDUseExisting`, and wait for itself. In both SDKs. | The start blocks the run. | `TestARunCannotBeItsOwnChild`, and "its own child" in `workflows.test.ts` |
| In Go, a step that was changed from no result to a string replayed as the text `{}`. | The run is blocked. | `TestAStepWithoutAResultIsNotReplayedAsAString` |

**Not fixed.**

- A variable that a step's code sets, or that parallel branches share, can differ at a replay. The SDK cannot see variables.
- A function that nobody awaits, and that first waits for a timer or for I/O, is found out only when it acts. By then the rest of its transaction has applied, or its run has ended.
- A key that was read before a transaction's function began does not count as read through the client.
- TypeScript's types are gone at run time, so a step without a codec replays whatever JSON it had. A step whose result is raw bytes cannot tell no result from an empty one.

## Wrong answers in the SDKs that had only been written down

The list of what was not fixed, above, used to be longer. Each test that is named here failed before its fix.

| the wrong answer | now | test |
|---|---|---|
| In Go, one `Tx` served all attempts, so a goroutine that outlived one attempt could write into the next. | Each attempt has its own, and an old one refuses everything. The first attempt allocates one `Tx`, as before. | `TestTheTxOfAnEarlierAttemptCannotWriteIntoTheNext` |
| Over HTTP and in `keelson tx`, a condition, a bound or a run's uid that was `null` did not count. | Any `null` field is `invalid`. A list of the fields that matter would have missed the next one, and a `null` delta or TTL is as wrong. | `TestANullIsNotTakenForAFieldThatWasLeftOut` |
| The SDKs' own protocol saved a group's position beyond its stream's end. | The leader reads the ends before it logs the sync, for every protocol. | `TestTheSDKsProtocolSavesNoPositionBeyondTheEndOfAStream` |
| A step that had no result replayed as an empty text in TypeScript, and as a struct of zeros in Go, which had recorded `{}`. | No result is no bytes in both SDKs, and code that expects a text or a struct is blocked. TypeScript has the codec `checked`, for a schema. | the story `step-results` |
| Go read a `null` field or element as zero, so a NaN from JavaScript became 0. | An error that names the place. Data without the word `null` is only searched for it. Other data is parsed a second time. | `TestANullFieldIsReadOnlyByATypeThatCanHoldIt` |
| Go skipped a `MarshalJSON` or `MarshalText` that is declared on a pointer, for a value in a map or an interface. | Refused. | `TestJSONThatIsDeclaredOnAPointerIsNeverSkipped` |
| A transaction could overwrite a key that it had seen only through a watch. In both SDKs. | That counts as a read through the client. | `TestAWatchDoesNotHideAReadThroughTheClient`, and "lets no watch hide a read" in `data.test.ts` |

A position cannot be judged in the log, because the stream may be in another partition than its group. The gateway does not decode commands, so the first place that all clients share is the leader's end of a link.
The check costs a sync one read of its group, and one or two reads for each position that has moved. It has a price under faults too. If a member has read records whose partition then loses all of its replicas,
its syncs fail until its lease ends. It then joins again at the saved positions, and handles the records since then a second time.

## Late cancels, circles of children, and signals at a terminate

The first three had been written down as limits. The others were found by reading the workers' code.

- **A cancel that the worker had not heard of let a run continue as new, and lose its compensations.** Only the log can judge that race. A `Finish` now says whether the code has compensations, and
  if the run is canceled before the next generation begins, home takes it back and has the run replayed. That includes the time in which the `Finish` waits for a step in another partition, which a
  plain refusal of the command would have missed. A run without compensations still continues, since its next generation may register some from its input.
  `TestACancelTakesBackAContinueAsNewThatWouldDropCompensations`, and the story `operators`.
- **Runs that were each other's children waited for ever.** [A search](../design/cycles-of-children.md) now fails one wait of the circle. `TestNoCycleOfAdoptionsIsLeftAndNoOtherWaitFails`, and the story `run-ids`.
- **A signal counted as read if its run was terminated in a worker's hands**, though no code may have acted on it. It is now listed as `in_doubt`, and keeps its key. Listing it as `unread` would
  free the key, and a repeat could then have the next run make a call that this one had already made. Opening each call that follows a signal before its code starts would remove the doubt, but
  costs every such call a round trip. `TestASignalThatAWorkerMayHaveActedOnIsListedAndKeepsItsKey`, and the story `signals`.
- **In TypeScript, a call that made room for a suspect just before its code began never gave its slot back**, nor stopped its timer. With enough of them the worker made no more calls, and
  after one its process never ended. `isolation.test.ts`.
- **A worker that was kept free for a suspect did no work for any partition while the suspect's own was down**, in both SDKs. It waited without a limit to tell home of the probation. It now
  gives the room back after a lease's time. `TestAWorkerIsNotKeptFreeForASuspectWhoseHomeDoesNotAnswer`.

## A second look at old folders, counters and quarantine

These were found by reading the code for an order of events that breaks it. Each test that is named failed before its fix.

- **A recovery after a restore could give out the same versions and fencing tokens twice.** A partition's first entry raises its counter to the time of the restore. An heir that had
  missed that entry leapt from the backup's small counter, then applied the same raise as the lost nodes had, and repeated their numbers exactly. It now leaps from the time of the restore.
  `TestAnHeirThatHasOnlyTheBackupGivesOutNoNumberTwice`.
- **A client read an old value after its own write**, from a lone node on an old folder that had also lost its flags. The node cannot know, but the client had seen the cluster grow.
  Both SDKs now refuse such a node, and so do not take up its layout either. `TestAClientThatKnowsOfMoreNodesDoesNotUseAnOldFolder`.
- **A failed sync was told only to whoever made it.** A checkpoint and the manifest share one `durable.Batch`, so for a moment the other could take its files for durable.
  A batch now keeps its failure. `TestABatchThatHasFailedTellsEveryLaterCaller`.
- **A call that timed out as its replica was being closed could read the witness's page after it was unmapped**, which would kill the node.
  `TestACallThatTimesOutAsTheReplicaIsClosedLeavesItsProgressAlone`.
- **A lone node could take writes on an unproven disk without a new timeline on its disk.** It saved that up to ten seconds later, and began none if it was killed just after its directory
  had started. After a kill, an old folder would then have believed the true layout, and reported no second history. `TestALoneNodeSavesANewTimelineBeforeAnUnprovenDiskTakesAWrite`.
- A node that a recovery had given up told its operator to empty its folder, which holds the only copy of the writes that the recovery lost. It now says to move the folder aside.

## A step stayed out for ever after a recovery

**Found by** reading, after `TestAfterARecoveryThatLosesWritesNothingWaitsForEver` had failed twice and then passed about 90 times. We first suspected the newest changes, such as leases that are voided by a number. The bug was older.

**Cause.** Two rules were each sound alone. A site dropped a [probe](../design/lost-majority.md#what-remembers-the-lost-entries) if the step had a visit, since a visit ends with an outcome. And home ignores an outcome that names another holder than
the run's. So if a run was at the same step before and after the lost entries, under two holders, the step was never closed. The run showed as waiting, and not even a terminate could end it. That takes a run which starves on a
busy key, and a recovery within the 1.5 s of a visit. With real processes, and 50 to 150 ms added to each sync until just before the loss, one trial of nine left such a run, and a trace showed just this order.

**Fix.** A probe ends the visit, and always returns.

**Tests.** `TestAStepIsClosedThoughItsSiteHasTheVisitOfALaterHolder` and `TestAStepIsTriedAgainThoughItsSiteHasTheVisitOfAnEarlierHolder` force the order. `TestEveryRunEndsWhateverARecoveryLoses` loses entries at random.
Without the fix, 10 of its first 300 seeds leave a run that never ends, and with it none.

Three relatives:

- **A visit whose end the site had lost ended a second time**, and home took that for the refusal of a later attempt. The step was then applied twice, or its run was paused for nothing. Such a visit now asks home
  for a probe instead. `TestAVisitWhoseEndWasLostDoesNotCloseTheNextAttempt`. Our first version of that paused the run if its home had been recovered too, even with nothing lost, and
  `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack` failed. `TestARunIsNotPausedOverAVisitWhenHomeAndSiteAreBothRecovered`.
- **A second visit at one place was written as a new row**, though after a recovery the first can still be there. The store takes the writer's word for that, so the old row could have come back from disk. `TestAVisitTakesThePlaceOfOneWhoseEndWasLost`.
- **A parent that had lost the start of its child was told that the id was taken**, by that very child. It now follows the child. `TestAParentThatStartsItsChildAgainFindsIt`.

## JSON changed text and arrays without a word

`encoding/json` writes and reads U+FFFD in place of bytes that are not UTF-8, and of half a surrogate pair from JavaScript. It also cuts or pads a list to the length of a Go array.
So a struct could come back other than it was stored. The Go SDK now uses the second version of that package, with the first one's options except for these two, and both are errors.
`TestTextThatIsNotUTF8IsNeverChanged` and `TestAnArrayIsReadOnlyFromAListOfItsLength` fail without it, and `TestValuesAreStoredAsByEncodingJSON` compares the bytes.

The second version prefers `AppendText` to `MarshalText`, and a struct that embeds a `time.Time` inherits the one while it may have replaced the other. Our first commit
stored such a type in the wrong form. `writeText` now calls `MarshalText`, and `TestAnEmbeddedAppendTextDoesNotTakeThePlaceOfMarshalText` fails without it.

## Steps that waited for the relay kept it from catching up

**Found by** seeds 253 and 256 of the simulator with tight limits, which did not end in five minutes. A stack showed a step that was too early again and again, so we first looked for a step that is
never closed. There was none.

**Cause.** A step can overtake two messages: the outcome of the step before it, and the opening of its own visit. The worker then sent it again after a pause, and each repeat was logged. The relay's batches waited in the
same line of the leader's queue as those repeats. So once an outage had left a backlog, the steps that waited for it filled the queue, the batches were refused as overloaded, and still more steps came to wait.
In seed 253, 1,200 messages stood in one outbox, which shrank by about three a second, while the partitions logged about 3,000 repeats a second.

The simulated worker repeats sooner than the real ones, so we checked whether only the model was at fault. It was not. Each row is the same run of seed 253 up to the end of its outage, at 43 s, when it has 1,799 runs.

| from then on | the backlog |
|---|---|
| as it was | 1,219 messages in the fullest outbox at 83 s |
| pauses that grow to 250 ms, as both SDKs had them | 795 at 97 s |
| a line of their own for the batches | 917 at 67 s |
| those pauses, and the worker asks before it repeats | gone at 79 s, and the seed passes |
| all three | gone at 71 s, and the seed passes |

**Fix.** A worker repeats such a step once, since the message is usually just behind. After that it asks with `AwaitStep`, which is not logged, until the step would be in time. And the batches have a line of their own in the queue,
with room even when that is full. A step still never overtakes a batch that came before it.

**Tests.** `TestAStepThatIsAheadOfTheRelayAsksAndIsNotRepeated` for both SDKs, `TestAQueueFullOfStepsLetsTheRelayThrough`, and `TestAStepDoesNotOvertakeTheLastOnesOutcomeInACrowdedQueue`.

## A recovered site had forgotten what it had answered

**Found by** reading. Each of these was then reproduced on the views, and each test that is named failed before the fix.

- **A request that had been refused could succeed later.** Home takes a request out of its outbox some time after the outcome. A site that had lost the refusal handled the request again, on older data. So the step was applied
  twice, or had its effects though it was recorded as failed. A recovered site now [skips](../design/lost-majority.md#what-remembers-the-lost-entries) old requests. `TestARecoveredSiteDoesNotApplyARequestThatWasAnswered`.
- **A worker that was told of a success which the site then lost went on without that step.** Its next step was refused as out of place, which failed the run with no compensation. Worse, and unknown until the test was written:
  a join was accepted, and so was the run's end, so that the run completed without its last step. The run is now paused. `TestARunIsPausedIfItsWorkerGoesOnFromASuccessThatWasLost`.
- **A run went on without a recorded step's effects, though the site still had the visit** that showed them to be lost. `TestARunIsPausedIfItsSiteFindsThatARecordedStepWasLost`.
- **A visit whose end was lost could take a late attempt**, after the step had been done another way. `TestAVisitFromBeforeARecoveryTakesNoAttempt`.

We also tried to count effects in `TestEveryRunEndsWhateverARecoveryLoses`. That found nothing in 40 seeds even without the fixes, so it is not kept.

## A leader ahead of its disk

**A restarted leader served reads from a log that lacked what it had answered for.** It had applied entries that only its followers had synced, and was killed.
Its disk was rightly proven, and that was taken as leave to serve. The simulator found it as a breach of promise 6. The witness now also names the last entry that was
applied ahead of the disk ([any-majority.md](../design/any-majority.md)). `TestALeaderThatWasAheadOfItsDiskServesOnlyOnceItHasCaughtUp`.

## The tail of long runs

**A busy node's loop took page faults in memory that it had held a second before.** The log of slow entries showed it. Go gave part of the heap back after each
cycle, since what is live falls after a flush. [long-runs.md](../design/long-runs.md) has the cure. `TestABusyHeapIsNotGivenBackBetweenCycles`.

**Every replica ran all of a minute's compactions in the same few seconds.** They are now spread out. `TestCompactionsRestTheLessTheDeeperLevelZeroIs`.

## Outcomes that rested on reads which the log never judged

A transaction's reads are guesses, which is safe only because the log judges them. But it judged only those of a command that was sent with its conditions, and got as far as those. A reviewer found the first two cases below by reading.

- A step's failure that was to be retried was sent without conditions, so a stale value cost an attempt and a delay. The last allowed attempt did carry its conditions.
- A refusal such as "too large", of a command that was built from a stale value, became the outcome of the step or the transaction.
- A stale value could block a run, by a panic, a misuse or a second route, and could make `Transact` panic.
- A read that was refused, as for a name made from a stale value, dropped the conditions of the reads before it. So did a time-out.

There is now [one rule](../../docs/protocol.md#5-transactions): such an attempt's conditions are first sent alone (`driver/confirm.go`), and a conflict runs the function again. That costs a failing attempt one more commit, and one that succeeds no request.
A `retry` could not simply carry the conditions, since it goes to the run's home and the keys may be elsewhere. `TestAnOutcomeThatRestsOnAStaleReadDoesNotCount`, `TestAFailureOnAStalePrefetchedKeyUsesUpNoAttempt` and `confirm.test.ts`.

One refusal outlives its worker: a site that has no room for an attempt tells the run's home, where the next worker may record it. So the site now judges that attempt's conditions first.
`TestAnAttemptThatIsTooLargeForItsVisitIsJudgedByItsReadsFirst`.

## A review of early answers, forks and direct links

All four were found by reading, and each test failed before its fix.

- **A slow leader could answer nothing through a gateway.** A client that has left a direct link names that node as a suspect until it gets an answer, and the gateway dropped its link to
  a suspect after 250 ms of quiet. If commits took longer than that and writes kept coming, every new link was dropped before its first answer, for all clients of that gateway. A node's link is now dropped
  on a client's word only once in 10 s. `TestASlowLeaderGetsToAnswerAClientThatSuspectsIt`.
- **A founder could vote twice in its child's first term.** The proof for old disks counts on a candidate having synced its term before anybody votes for it, but a founder's first vote is sent unasked.
  If its disk was then rewound, and no other founder had reached that term, it voted there again. Two leaders also needed the first vote to arrive after all that.
  `TestAMemberThatIsFoundedAgainDoesNotVoteInTheChildsFirstTerm`.
- **A survivor of a recovery could go on refusing reads.** It had been killed ahead of its disk, and as a new member it still waited for that entry or one of a later term. The entry was lost,
  and the new group's terms can be lower. `TestASurvivorThatWasAheadOfItsDiskServesInTheNewGroup`.
- **The Go SDK took answers from a node that a recovery may have given up**, although it had heard of that recovery. Links that were only waiting for their last answers were not closed with the others.
  `TestNoAnswerIsTakenFromANodeThatHasNotHeardOfARecovery`.

## From a review of the tests and the codec

- **A pop without a deadline never got its job if a commit took over two seconds**, in either SDK, for a queue in several partitions. It left a partition after two seconds so as to turn to the others, which gave the job back, and then began again.
  A partition is now allowed twice what its last pop took, up to 16 s. `TestAPatientPopGetsItsJobThoughEveryAnswerIsSlow`.
- **Types that only the second version of Go's JSON understands gave wrong answers.** Under the tag option `embed`, or a tag name such as `€`, a null was read as 0 or a large number was rounded, since our checks go by `encoding/json`'s rules.
  A `map[any]int` with the keys 1 and "1" was stored with one name twice, and two names were read as one key of a `map[float32]int`. Such types are now refused. `TestATypeThatEncodingJSONTreatsDifferentlyIsRefused`.

## Gray failures

**One cut link stopped all steps between two partitions, and a leader that reached only its followers kept its partition out of service.** Raft saw nothing wrong, and a gateway
knew only the direct way. Calls now [go through a third node](../design/gray-failures.md). `TestCallsFindAWayAroundACutLinkAndReturn`.

**A leader with slow links kept the lead for as long as they were slow.** It now compares itself with its followers. `TestAnAilingLeaderHandsOverAndSaysWhy`.

**`gray.json` ended early in two runs of three, because a fault had "missed its target".** With direct links, nothing travels between a client's gateway and the leader, so cutting that
link dropped nothing. The benchmark now sends one question over the link before it heals it.
