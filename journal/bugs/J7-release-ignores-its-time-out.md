# J7: `workflow release` ignored `--timeout`

Found by a tester of the operator's tools, on real processes.

**How it showed.** The command hung without a word for as long as any partition had no leader.

**Cause.** Neither the release nor the list of paused runs had the command's time-out.

**Fix.** The release has it, and so has each wait for the list. A failure exits with 3 and speaks of a change, even if it came at the first partition, since some may have been released. The command can be repeated.
Three sentences of the runbooks that the tester found untrue are mended too: on a job's lease after a restore, on a vouch where partitions have one replica, and on an heir that reboots during a recovery.

**Test.** `TestAReleaseEndsWithItsTimeOutWhileAPartitionIsDown`.

**Cost.** None. The command still needs every partition in order to succeed.
