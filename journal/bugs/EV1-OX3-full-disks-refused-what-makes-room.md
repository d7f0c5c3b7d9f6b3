# Nearly full disks refused a limit's permits, so the backlog that filled them could never be worked off

Found by two independent tests of the fix for full disks (EV1 and OX3). Removing a limit and bulk terminations hung too.

**Cause.** Every message from another partition was refused, whether or not it added data.

**Fix.** Only batches with data are. Messages come in order, since cancels, probes and a limit's counts rely on that, so one with data held up all behind it.
A sender that is refused now refuses the steps which would send that partition more data, and says so in its batches. The receiver then takes
what was on its way, from its leeway. An empty batch each second asks whether there is room again. See [full disks](../design/full-disks.md).

**Cost.** Runs of any partition wait at a step that sends data to a full one. Before, they went on, and their messages piled up.

**Without leeway.** A sender that sees a message which needs no room behind such data says so, and the receiver then takes the data down to a quarter of its headroom, in turn
(`TestADeleteReachesADiskWithoutLeewayBehindData`). The sender sees 8 MiB ahead.

**Left.** Below that quarter, later messages wait behind the data until there is room, since they must come in order and the reserve is not for data.
`TestADeleteReachesADiskWithOnlyItsReserveBehindData` is expected to fail.

**A repeat** of a keyed write, a signal, an update or a start was told `overloaded` and "not applied", though its first copy had applied. It now gets its true answer.

**Tests.** `TestANearlyFullDiskTakesMessagesWithoutData`, `TestADeleteReachesANearlyFullDiskBehindData`, `TestDataThatIsOnItsWayDoesNotTouchTheReserve` and `TestARepeatIsAnsweredOnANearlyFullDisk`.

**Limits.** One full partition stops a limit everywhere, since its runs take no steps but keep their permits, as those of a partition that is down do.
In the open check, 9 runs ended under a limit and 45 without one. To free those permits would let more runs be under way than the limit allows.
To turn grants down until there is room was weighed and not built: it loses the order of the line, also where all disks are full and nobody gains.
