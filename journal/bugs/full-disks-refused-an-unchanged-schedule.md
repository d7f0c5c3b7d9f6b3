# Full disks refused an unchanged schedule

A trial of the manual found it: a program that sets its schedules at its start could not start.

**Cause.** Only starts, signals and updates were known as repeats.

**Fix.** So is a schedule that equals the stored one. Only the leader's admission changes, and no entry's meaning. A codec that
encrypts gives one input different bytes, and a schedule has no digest, so that one is still refused.

**Test.** `TestARepeatIsAnsweredOnANearlyFullDisk`.
