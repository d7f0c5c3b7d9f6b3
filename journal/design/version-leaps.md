# How the layout's version leaps

A constant leap cannot order two histories that start from one copy ([TB6](../bugs/TB6-the-layouts-version-leapt-by-a-constant.md)).
The version now leaps to the time in milliseconds, plus a lead that rises by 30 days at each restore and each recovery of the directory.
A vouch reads the directory's log time, which a majority of clocks have reached. The others use the operator's, which they have checked.

The options were weighed by reading, and only the last was built.

| option | what speaks against it |
|---|---|
| Microseconds, like the counters | The views of limits shift a recovery's version by 20 bits, also in released formats. That leaves 44. |
| Milliseconds, and a million more for a recovery | Nodes that were given up would pass the recovery with a vouch 17 minutes later, and released SDKs would accept them again. |
| A lead made of the directory's count of recoveries | A restore sets that count back, and the version must not go back. |
| A lead in the layout | It needs a field. Nodes that were given up pass the recovery if they are vouched for over 30 days later. |

At first a vouch leapt by the clock in every format, which was wrong: a released node's recovery adds only a million, and stayed
below it ([TJ5](../bugs/TJ5-a-vouch-outran-a-released-nodes-recovery.md)). So until the raise to 14 a vouch adds 20,000, as it did. A recovery
leaps by the clock in every format, since its heir may have missed the raise.

Released nodes take a gap of a million between a layout and its parent for a recovery. So a vouch puts its leap into a parent that is
never written. It costs one more write to the directory, and one more of the 1,024 ancestors. Versions and new tokens' ids have
13 digits after a leap, which is far below 2^53. The 44 bits have room for about 5,000 recoveries and restores.
