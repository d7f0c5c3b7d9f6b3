# WX1, WX2, WX5, WX6: faults in the fixes of PR3, KN34 and LF8

An independent test of those fixes found them.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| WX1 | A race's time-out beat a call that was never made. | A parent without room began the timer, and not the call. | It begins no branch and no branch's timer, and is not told the time. | `TestAParentWithoutRoomBeginsNoRace` |
| WX2 | A time-out on a child never struck after a worker was lost, or if the child was detached. | The offer used up the try, and only members counted. | Only a step that needs room uses it up. Detached children count. | `TestAParentWithoutRoomOutlastsItsWorker`, `TestATimeOutOnADetachedChildStrikesWithoutRoom` |
| WX5 | A TypeScript run that stalled its worker was never paused. | Any late hand-back excused a loss, even one that the run had caused. | That takes a word of its own, which the worker withholds if its loop has stalled since the code began. Home excuses nothing after twelve lost leases. | `TestARunThatKeepsStallingItsWorkersIsPausedInTheEnd`, `TestALateHandBackExcusesNoCrash`, `probation.test.ts` |
| WX6 | A call for a fresh job was refused over one that a branch had left. Jobs that were to be acked after a join ran out. | A join ignored its arms' calls for the run's own job, and dropped too many of theirs. | Those calls count. Jobs that may have been left are extended, and not checked. An earlier join's jobs stay until a call has been made. | "a join keeps the jobs of the forking branch beside those of its arms" (a test until format 13) |
