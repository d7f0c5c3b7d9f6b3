# TJ5: a vouch outran a released node's recovery

An independent test of the fix of TB6 vouched on an upgraded node, and then recovered on one of the last release. A running client
ignored the recovery, and later read old data from the nodes that were given up.

**Cause.** The vouch took the layout's version to the clock, and a released node's recovery adds only a million.

**Fix.** A vouch leaps by the clock only in a layout of format 14, which no released node serves. The cost is that TB5 and TB6 remain for
a vouch for a disk of an earlier format, even after the raise: such a disk cannot tell whether a silent node is of a released build.

**Test.** `TestUntilTheRaiseVouchesStayBelowAReleasedNodesRecovery`.
