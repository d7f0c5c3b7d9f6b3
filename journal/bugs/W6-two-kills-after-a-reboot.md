# W6: after a reboot, two kills from outside quarantined a sound replica

Found by the check of the promises from outside, on real processes.

**How it showed.** A machine rebooted, and its node was killed twice soon after its start, both times within one entry of its replay. The replica stayed closed until an operator reopened it. After a power cut on all machines, its whole group waited for it.

**Cause.** An entry that was applied before needs six deaths, and others two. That went by the lower bound of what the node had ever applied, which is in shared memory, and so is 0 after a reboot.

**Fix.** It goes by the upper bound: an entry that *may* have been applied needs six. That is any entry until the replica has served since the boot, and afterwards those that its log had by then.

**Test.** `TestAnEntryThatIsReplayedAfterARebootTakesMoreDeathsToQuarantine`. The older test beside it now says that its replica has served, and asks for the same counts.

**Cost.** An entry that really kills does so six times instead of twice, if the replica meets it before it has served since the boot. Six kills from outside within one entry still quarantine a sound replica.
