# K16: a recovery from a deposed leader applied a step twice

Found by the review of the whole system at `83aab9c`.

**How it showed.** A request succeeded in a deposed leader's log, and the majority refused it. That leader became the heir. The old success was back, and the worker's next attempt was applied as well. The pause then told the operator that a resume would do the step again.

**Cause.** A recovered site skipped only the requests from before home knew of the recovery, and outcomes did not name their requests.

**Fix.** Home remembers that a place has had a refusal, and from when, and says so in the next request for it. A site that has been recovered since, with messages in its outbox, skips that request.
The skip travels behind any old success, which home records as the step's outcome, and otherwise the step is simply tried again. Outcomes name their request, so an old refusal closes no later attempt.
If the step is already recorded when an old success arrives, the pause now says that, and that a resume goes on past it.

Skipping only until the old messages are acknowledged would not do: the next attempt and the old success can cross.

**Test.** `TestAStepThatSucceededOnlyInADeposedLeadersLogIsNotAppliedTwice` in `internal/core/view/workflow` forces three orders of the messages. `TestARunIsToldThatTheEffectsOfAStepWhichIsRecordedAsFailedAreBack` checks the advice.

**Cost.** A number in each outcome, and a few bytes in the run's row from a refusal until the step is recorded. After a recovery, a step that had been refused takes one more attempt.

**Relatives.** A plain write that was answered as not applied can come back in the same way. Nothing can prevent that, and the report of `cluster recover` now says so (lead 30).

## A next attempt at another site

A second reader sent the next attempt to another site, before the recovery and after it. Both attempts had effects, and the run was paused.

**After home has heard of the recovery, that is fixed.** Home remembers which slots have refused a place, up to 16. If there has been a recovery since, it sends an attempt that is meant for another slot, or for home itself,
to each of those first, marked to be skipped. An old success is ahead of the skip and becomes the outcome. Otherwise the step is tried again. `TestAStepThatGoesElsewhereAfterARecoveryWaitsForItsFormerSite` fails without that.
It costs a few bytes for each refusal, and after a recovery one more attempt for each such slot.

**Before that, the heir must not bring the old success back.** Take two stories. In one the majority has refused the request, and the step has gone elsewhere. In the other the deposed leader's entry was committed and
acknowledged. The heir's disk is the same in both, so it cannot tell them apart by itself. But home can: it acts on a refusal only once that has come as a message, and it keeps a mark for each term of each sender.

So an heir that has unconfirmed entries first asks all nodes whether any replica has applied a message of its partition from a later term than its own last entry's, with a number above its own counter.
If one has, the heir is *overtaken*. It applies only what it knows to be committed, and drops the rest. Otherwise it keeps all, as before.

- **Why that is enough.** A log has all that was committed before the term of its last entry, and agrees with that term's leader. So only a leader of a later term can have replaced one of its entries, and the refusal came from such a leader.
- **Why it is allowed.** The message shows that the heir lacks committed entries, so this recovery loses writes in any case. All that is dropped is later than the time in the report of `cluster recover`.
  The heir ends up like one that had stopped a few entries sooner, which needs no new rule.
- **Why the counter.** The terms of a majority that an earlier recovery gave up may be higher than the heir's, but the counter has leapt past their numbers.

`TestAStepThatIsTriedAgainAtAnotherSiteIsNotAppliedTwice` showed the bug. Its heir used to keep its last entry by the test's own hand, and now does so unless home's marks say otherwise.
`TestAnHeirKeepsItsUnconfirmedEntriesUnlessALaterLeaderWasHeardOf` has whole nodes, and `TestAnHeirThatWasOvertakenDropsWhatItDidNotKnowToBeCommitted` the replica. The mutant is `overtaken-heir-keeps-all`.

**Cost.** An overtaken heir also drops entries that had been acknowledged, if it had not heard of their commit. That is at most the number that the report calls unconfirmed. Each heir asks every node once, and waits up to two seconds for one that is silent. Nodes have a new call.

**What is left.** The heir keeps its entries if no replica that answers has such a message, [in its state or its log](L32-a-vouched-site-repeats-a-request.md#four-cases-that-the-question-missed). Home is then down, or has lost the refusal too.
The run is then paused, and the reason says what has happened (`TestARunIsPausedIfItsStepHasEffectsAtTwoSites`).

Having home act on a refusal only when *every* replica of the site has it would close that. One dead node would then stop each step that meets a conflict, which breaks the promise that a majority is enough.

## A refusal from a half that was split off in the lost time

Found by a review of the limits in the guarantees.

**Cause.** The new half sends under its own id, so home had no mark from a later term of the heir's partition.

**Why the heir does not ask about the halves.** A half's terms begin above that of its split, even if the old half keeps its leader. An heir that had only lagged, or that has the split in its log, would drop acknowledged entries.

**Fix.** A split notes its partition, its entry's term and the next number in the state, and both halves inherit that. Every batch carries these notes, one for the sender and each partition that it has come from.
The receiver keeps them as marks, apart from those of messages, and the heir's question covers both kinds. A note is sent only from a committed entry of that term, so it proves what a message of that term would, and the argument above is unchanged.
A vouch asks the same question.

**Test.** `TestAStepThatALostHalfHasRefusedIsNotAppliedTwice` fails without it. `TestTheTermsOfANewHalfDoNotOvertakeTheOldOnesHeir` has the heirs that must keep their entries, and `TestABatchSaysWhereItsSenderWasSplit` the leader's part.
The mutant is `split-overtakes-no-heir`. No test has this on whole nodes.

**Cost.** For each such note, about 15 bytes in each batch, one read where it arrives, and one row there that stays. The config's row and the batch have a new field, in format 4.

## A split from an earlier term cannot be missed

This story was listed as open. A leader logs the split by itself. The next one has not heard of the new layout, logs the request by itself, and is the heir. In between, the first is elected again and commits its split.
The split's term would be below the heir's, and so would not overtake it.

**It cannot happen.** A leader proposes nothing until its own first entry is committed. From then on every leader has that entry, so no entry of an earlier term that its log lacks can ever be committed.
Let a committed split be of term *s*, and the heir's log lack it, and end in *s* or a later term.

- The heir has no proposal of a term above *s*. That term's first entry would be committed, so the split would be before it in the heir's log.
- The first entry of *s* is committed, since the split was proposed. So the heir's log has it, if it ends in a later term.
- All of the heir's proposals are therefore in the log of the leader of *s*, before the split. They were committed with it, and none was replaced.

The note needs no index. A vouch in between can give up a committed split, but that is the loss which the vouch itself admits.

**Test.** The open test set the terms of its views by hand, to an order that no replica produces, and is gone. `TestALeaderLogsNoProposalWhileAnEarlierLeadersEntryCanStillBeCommitted` plays the story on replicas:
either the second leader cannot log the request, or the first one's entry is never committed. Under the mutant `leader-proposes-at-once` both happen.
