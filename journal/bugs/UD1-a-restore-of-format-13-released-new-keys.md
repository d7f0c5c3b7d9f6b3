# UD1: after a restore of a backup of format 13, keyed requests charged twice

An independent test of the upgrade sent three lost keyed requests again, as the runbook says. The release resumed their runs, which charged under second keys.

**Cause.** A restore raises the format. The lost period of keys was noted by the format of the entry that notes the loss, though the lost history had taken its origins from the requests' ids.

**Fix.** The format of the last entry that was kept decides. Under 14, the lost period is one that ended long ago, so such runs are paused as "may be new".

**Test.** `TestAKeyedStartThatIsSentAgainAfterARestoreOfAnOlderFormatIsPaused`.
