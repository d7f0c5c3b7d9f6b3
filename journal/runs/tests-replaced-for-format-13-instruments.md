# Tests that the instruments for cold state changed

Judged from the diffs by a second reader, a model, who wrote none of them.

| test | verdict |
|---|---|
| The audit's rule for a clone's first steps | Each exception depends on `Cloned`, which only `sleeping.cloned` sets, so other runs are judged as before. Clones that sleep on add nothing to the allowance for unobserved steps. A clone that reserved or announced again failed. Confirmed. |
| The audit's count of runs, with `ended` | A stray run still fails it, but a lost ended run did not. **Strengthened:** see [the finds](../bugs/instruments-in-format-13.md). |
| The last phase of `cold-stall.json`, 80 s in place of 55 | Rates and the pause are the same. It shows 60 s from either end of the pause, and a run that never recovers gives 80. Confirmed for `over_100_ms_until_s`. The phase's p99 and means are diluted, so do not compare them with the prototype's. |
| `joined_jobs_test.go` and `joined-jobs.test.ts`: `told` became `told:a` | Both rows keep their values, and their one job is the one named. Five rows are new. Confirmed. |
| Format 12's test of a loop of waits, folded into `TestALoserThatWaitedAgainListsItsSignal` | Its steps are the third row's. Format 12 has the three values of `c0b31c01`, and format 13 keeps its own. Confirmed. |
| `TestAnotherLosersWaitDoesNotMakeASignalAHeartbeat`, in format 12 | Only that format has the excuse that it checks. Confirmed. |

The reader's own change of `TestABookingAllocatesLittle` is described with the finds, and [another reader](tests-replaced-for-format-13-last.md) has confirmed it.
