# BU6: a release missed runs that had a step out

An independent test of restores found it. The command resumes the runs that are listed as paused, and a run has that status only
once its steps are back. The status is right, since it promises that nothing more applies.

Such a run now looks for the release by itself as it is saved. A bulk action on paused runs takes it in too.

`TestAReleaseReachesARunThatHasAStepOut` and `TestABulkResumeReachesARunThatHasAStepOut` cover it.
