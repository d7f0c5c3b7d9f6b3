# K16: a recovery from a deposed leader applied a step twice

**How it showed.** A request succeeded in a deposed leader's log, and the majority refused it. That leader became the heir. The old success was back, and the worker's next attempt was applied as well. The pause then told the operator that a resume would do the step again.

**Cause.** A recovered site skipped only the requests from before home knew of the recovery, and outcomes did not name their requests.

**Fix.** Home remembers that a place has had a refusal, and from when, and says so in the next request for it. A site that has been recovered since, with messages in its outbox, skips that request.
The skip travels behind any old success, which home records as the step's outcome, and otherwise the step is simply tried again. Outcomes name their request, so an old refusal closes no later attempt.
If the step is already recorded when an old success arrives, the pause now says that, and that a resume goes on past it.

Skipping only until the old messages are acknowledged would not do: the next attempt and the old success can cross.

**Test.** `TestAStepThatSucceededOnlyInADeposedLeadersLogIsNotAppliedTwice` in `internal/view/workflow` forces three orders of the messages. `TestARunIsToldThatTheEffectsOfAStepWhichIsRecordedAsFailedAreBack` checks the advice.

**Cost.** A number in each outcome, and a few bytes in the run's row from a refusal until the step is recorded. After a recovery, a step that had been refused takes one more attempt.

**Relatives.** A plain write that was answered as not applied can come back in the same way. Nothing can prevent that, and the report of `cluster recover` now says so (lead 30).
A next attempt that goes to another site than the refused one is not skipped. Both then have effects, and the run is paused.

**Review.** A second reader sent the next attempt to another site, in both orders. Both attempts have effects, and the run is paused (`TestARunIsPausedIfItsStepHasEffectsAtTwoSites`).
If the second is applied before the recovery, we see no fix: the heir's log is the same as if its last entry had been acknowledged, so it must keep that entry, and the other site has committed.
If the second is sent after the recovery, home could first wait for a probe of the former site. That was not built. `TestAStepThatIsTriedAgainAtAnotherSiteIsNotAppliedTwice` is an open test.
