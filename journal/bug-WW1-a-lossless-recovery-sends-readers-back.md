# WW1: a recovery that loses nothing sends readers back

Found by a tester of the fix for [W5](bug-W5-a-deposed-leaders-records-are-skipped.md), on real processes. That fix has caused it, and this bug is open.

**How it showed.** A group had handled every record. Two disks were lost, and the former leader restarted and was the heir. The group handled the last records again. Where retention had removed them, it stopped as `truncated`.

**Cause.** The heir cannot tell whether its last entries were committed or replaced, so it gives their records to the new epoch.

**What was considered.** A reader could be let through if it has passed only records that are no longer kept. But after a true loss it would then skip them without an error, so that was not built.
The fix for W5 stays, since a record that is skipped in silence is worse. Epochs that name the term would end both.

**Test.** `TestARecoveryThatLosesNothingSendsNoReaderBack` is expected to fail.
