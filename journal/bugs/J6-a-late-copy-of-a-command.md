# J6: an operator's command that had failed over applied a second time

Found by a tester of the operator's tools, on real processes.

**How it showed.** The link to the first `--addr` stalled, and the command succeeded on the second. The operator then changed the same thing again. When the link healed, the first copy applied:
a retention of 1 s came back and deleted records, and a token that had been made anew was revoked. This broke D1.

**Cause.** The command line sent a change to a second node, and nothing told the cluster that the two requests were one.

**Fix.** All copies of a change carry one random number, in the header `Keelson-Change`. The layout keeps the last 256, each written with its change, even if that changed nothing.
A copy whose number is there is refused as a conflict if it would change the layout, and is otherwise answered as before. This covers settings, duties, replicas, splits, upgrades, quarantines and tokens.

**Test.** `TestALateCopyOfACommandThatFailedOverChangesNothing`.

**Cost.** Up to 2 KiB in the layout, within format 3, which clients are not sent. A command that changes nothing now writes a layout.

**A vouch and a recovery** must work without the directory, so nothing would refuse their late copies (lead 45). The command line sends them to no second node once one may have got them, and says that the outcome is unknown.
`TestAVouchOrARecoveryThatMayHaveBeenSentGoesToNoSecondNode` fails without that. It costs the operator a second try if the first node hangs.

**What is left.** A command that fails with an unknown outcome may still apply once, at any later time.

At first this broke `cluster refuse`, whose second change of the layout was taken for a late copy of its first. `TestAStepThatKillsItsPartitionFailsInItsRun` showed that.
