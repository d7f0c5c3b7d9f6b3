# UE1, UE2, UE3, UE5: rival starts were noted starter by starter

Found by an independent test of the fixes of TY15 and UA1, on real processes. In each a release let a run charge under a second key.

| id | how it showed | cause |
|---|---|---|
| UE1 | A user's id with `}/job-` in it was not held. | The text of an id told whether a job had named it. |
| UE2 | A step found its id taken by a keyed repeat. | Only jobs and messages counted as late starts. |
| UE3 | Two older jobs or steps changed their order. | Only a keyed repeat could have a rival. |
| UE5 | An heir had kept the first call of a `TransactOnce`, or a keyed start that a job had overtaken. | Each repeat was taken to have the same origin. |

**Fix, in format 14.** Every start goes through `noteStarter`, whether it creates a run, finds one or is refused. A run whose start is in doubt
may have new keys once another origin, that the lost history may have had, has named its id. A run that unconfirmed entries have started may have
new keys if its row says `keys_by_chance`, or `keys_by_period` and that period ended before the loss. Those are set before anyone knows of a loss.

**Cost.** More pauses after a loss: two starters that have kept their order, and a run in doubt that starts one id twice. Each repeated start of a given id has a row
for the keys' retention, or for a year if it had a rival. Three bytes in the row of a keyed run, of a job without a run id, or of one that a second start has named, which is one more write.
The run of a job without a run id is held too if a claim has passed its start on as a notice.

**Left.** A rival that comes only after the release and the call, such as a delayed job, or a step that was itself paused. To close that, every run
with a given id would have to be paused, a booking's too. The steps of released runs count as rivals only for the keys' retention, since those runs may live for ever.

**Tests.** `TestWhicheverStarterWinsAfterALossItsRunHasTheLostKeysOrIsPaused` plays each pair of twelve starters, in each order, through five kinds of loss. It has no schedule.
`TestAKeptUnconfirmedKeyedStartMayHaveNewKeysOnceItsPeriodHasEnded`. `TestTheChildOfAResumedRunIsHeldUntilTheRelease` no longer speaks of a signal, since the child is held without one.

**A trial was changed.** The load of `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack` calls starts again without a key, and each call has another origin.
In 7 of 10 runs, one to three runs were therefore paused as "may be new". Its operator now resumes a run once if the load's record has two calls of its start, and no other.
