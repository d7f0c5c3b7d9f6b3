# WX1, WX2, WX5, WX6: faults in the fixes of PR3, KN34 and LF8

An independent test of those fixes found them.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| WX1 | A race's time-out beat a call that was never made. | A parent without room began the timer, and not the call. | It begins no branch and no branch's timer, and is not told the time. | `TestAParentWithoutRoomBeginsNoRaceAndNoTimerBesideItsWork` |
| WX2 | A time-out on a child never struck after a worker was lost, or if the child was detached. | The offer used up the try, and only members counted. | Only a step that needs room uses it up. Detached children count. | `TestAParentWithoutRoomOutlastsItsWorker`, `TestATimeOutOnADetachedChildStrikesWithoutRoom` |
| WX5 | A TypeScript run that stalled its worker was never paused. | The worker disowned a loss that the run had caused. | It does not if its loop has stalled since the code began. Home excuses nothing after twelve lost leases. | `TestARunThatKeepsStallingItsWorkersIsPausedInTheEnd`, for home only |
| WX6 | A call for a fresh job was refused over one that a branch had left. | A join ignored its arms' calls for the run's own job. | They count. | `TestAJoinKeepsTheJobsOfTheForkingBranchBesideThoseOfItsArms` |

**Left of WX6.** As in format 9, nothing extends the jobs of an ended branch that has made a call, or those of an earlier parallel step.
They cannot be told from jobs that were left to run out.
