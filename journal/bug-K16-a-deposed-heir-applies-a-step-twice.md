# K16: a recovery from a deposed leader applied a step twice

Found by the review of the whole system at `83aab9c`.

**How it showed.** A request succeeded in a deposed leader's log, and the majority refused it. That leader became the heir. The old success was back, and the worker's next attempt was applied as well. The pause then told the operator that a resume would do the step again.

**Cause.** A recovered site skipped only the requests from before home knew of the recovery, and outcomes did not name their requests.

**Fix.** Home remembers that a place has had a refusal, and from when, and says so in the next request for it. A site that has been recovered since, with messages in its outbox, skips that request.
The skip travels behind any old success, which home records as the step's outcome, and otherwise the step is simply tried again. Outcomes name their request, so an old refusal closes no later attempt.
If the step is already recorded when an old success arrives, the pause now says that, and that a resume goes on past it.

Skipping only until the old messages are acknowledged would not do: the next attempt and the old success can cross.

**Test.** `TestAStepThatSucceededOnlyInADeposedLeadersLogIsNotAppliedTwice` in `internal/view/workflow` forces three orders of the messages. `TestARunIsToldThatTheEffectsOfAStepWhichIsRecordedAsFailedAreBack` checks the advice.

**Cost.** A number in each outcome, and a few bytes in the run's row from a refusal until the step is recorded. After a recovery, a step that had been refused takes one more attempt.

**Relatives.** A plain write that was answered as not applied can come back in the same way. Nothing can prevent that, and the report of `cluster recover` now says so (lead 30).

## A next attempt at another site

A second reader sent the next attempt to another site, before the recovery and after it. Both attempts had effects, and the run was paused.

**After home has heard of the recovery, that is fixed.** Home remembers which slots have refused a place, up to 16. If there has been a recovery since, it sends an attempt that is meant for another slot, or for home itself,
to each of those first, marked to be skipped. An old success is ahead of the skip and becomes the outcome. Otherwise the step is tried again. `TestAStepThatGoesElsewhereAfterARecoveryWaitsForItsFormerSite` fails without that.
It costs a few bytes for each refusal, and after a recovery one more attempt for each such slot.

**Before that, it is open** (`TestAStepThatIsTriedAgainAtAnotherSiteIsNotAppliedTwice`). Take two stories. In one the majority has refused the request, and the step has gone elsewhere. In the other the deposed leader's entry was committed and
acknowledged. The heir's disk is the same in both, and in the second it must keep the entry. So no rule of the site can be right in both, and the other site has long committed. Two ways are left, and neither was built:

- Home acts on a refusal only when *every* replica of the site has it. One dead node would then stop each step that meets a conflict, which breaks the promise that a majority is enough.
- The heir asks each home about the requests in its unconfirmed entries before it applies them, and cuts its log at the first that was refused. Homes would have to keep refusals beyond the ends of their runs, and a recovery
  would wait for other partitions. That fails where home has lost entries too, which is the usual case, since partitions share nodes.

The run is paused, and the reason says what has happened (`TestARunIsPausedIfItsStepHasEffectsAtTwoSites`).
