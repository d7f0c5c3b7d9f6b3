# TB3: `vouch --all` skipped a group, and reported success

An independent test of vouches found it after a power cut under load.

**Cause.** A group is no part of the standstill while a replica still applies its log, and the command looked at no others.

**Fix.** It names each group that may yet need a vouch, and exits with 3. The dry run names them too. It does not vouch for them by
itself, since the operator has not seen their disks listed.

**Tests.** `TestAGroupThatStillAppliesItsLogMayNeedAVouch`, and `TestAVouchForAllCoversAHalfThatForksAfterIt`, which used to demand
success while another group waited.
