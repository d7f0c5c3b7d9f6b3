# Nearly full disks refused a limit's permits, so the backlog that filled them could never be worked off

Found by two independent tests of the fix for full disks (EV1 and OX3). Removing a limit and bulk terminations hung too.

**Cause.** Every message from another partition was refused, whether or not it added data.

**Fix.** Only batches with data are. Since messages come in order, a leader takes some of those too, up to its share of an eighth of the headroom.

**Left.** A partition with room that goes on sending data uses that up, and its later messages then wait. Each new leader has a new share.

**A repeat** of a keyed write, a signal, an update or a start was told `overloaded` and "not applied", though its first copy had applied. It now gets its true answer.

**Tests.** `TestANearlyFullDiskTakesMessagesWithoutData`, `TestANearlyFullDiskTakesOnlyALittleDataInMessages` and `TestARepeatIsAnsweredOnANearlyFullDisk`.

**Why the rest stays.** Cancels, probes and a limit's counts rely on the order of messages, so none may overtake. A sender could refuse the steps that send
data to a full partition, but one full disk would then stop runs everywhere. That was not built. `TestADeleteReachesANearlyFullDiskBehindData` is expected to fail.

**Limits.** One full partition stops a limit everywhere, since its runs take no steps but keep their permits, as those of a partition that is down do.
In the open check, 9 runs ended under a limit and 45 without one. To free those permits would let more runs be under way than the limit allows.
By the code, asks also wait behind data if the full partition has the gate.
