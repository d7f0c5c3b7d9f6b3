# WF16: Steps that fail use up a full history's reserve, so a cancel can never compensate the run

Found by a test of workflows from outside. A run went on to 12,000 steps, and a cancel only paused it.

**Cause.** `historyLimits` gave the whole reserve to every failure and value, and not only to those of a cancel.

**Fix.** Once half of the reserve is used, such a step blocks a run that is not canceled. It needs format 10.

**Test.** `TestStepsThatFailOrGiveValuesLeaveRoomForACancel`.
