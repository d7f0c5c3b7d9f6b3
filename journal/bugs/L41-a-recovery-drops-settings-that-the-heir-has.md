# L41: a recovery of the directory dropped settings that its heir had acknowledged

Found by a tester of the operator's tools, as lead 41.

**How it showed.** The streams' retention was set twice, and a node was killed half a second later. It came back as the directory's heir, and the recovery went on with the first value, though its log had the second.
A revocation was undone in the same way if the heir had logged it, but had not saved a layout with it.

**Cause.** A recovery starts from the newest layout that a node has, and that supersedes whatever the heir's log holds. A node saved a change of the settings up to 10 s late.
Even a prompt save leaves a gap, since a follower logs a change before it hears of it.

**Fix.** A change of the settings is now saved at once, as a token's is. And the first write to a recovered directory is a *salvage*: if the heir's log has a layout that descends from the one which the recovery
started from, its settings, its tokens and its ids of changes are taken over. Every writer does that before its own edit, so none can overwrite them, and the controller does it as soon as the directory has a leader.
A layout of another history is not used.

**Test.** `TestARecoveryKeepsTheSettingsAndRevocationsThatOnlyTheHeirsLogHas`, `TestOnlyWhatCameAfterARecoverysBaseIsSalvaged` and `TestAChangeOfTheSettingsIsSavedAtOnce`. The first case was also run on real processes, before and after.

**Cost.** One more sync on each node for a change of the settings, and one more layout after such a recovery.

**Until the salvage,** which takes about one election, the recovery's layout has the older settings. A partition took them, and an old retention deleted records that the later one was meant to keep.
Now a partition that has later settings than the recovery started from keeps them until the next layout, and under the recovery's own layout no retention of the cluster moves on.
`TestTheLayoutOfARecoveredDirectoryDeletesNothingBeforeTheSalvage` fails without that. Clean-up therefore waits until the recovered directory has written a layout, as it does while the directory is down.

**Relatives.** These were read from the code. A revoked token is good until the salvage, but only if no surviving node had confirmed the revocation, which the command says. Later changes of nodes, partitions, the number of replicas
and the format are still not taken from the log, since the recovery has decided on the layout without them. Its report says that changes may be lost.
