# TI2: a woken leader of format 9 let a left-behind folder answer

Found by an independent test of [RW1](RW1-a-deposed-leader-accepts-a-left-behind-folder.md)'s fix, in a cluster of two releases.

**How it showed.** As RW1, while the frozen leader ran the release of format 9: a node answered `new` on its second machine, and then `old` on its first.

**Cause.** Leaders of formats 5 and 9 answer a roll call without being confirmed, and their report looks like that of one which was.

**Fix.** Below format 12, a replica that has not led since its start passes stale reads on to the leader at once (`AnswersReads`). It still counts as caught up, so a rolling upgrade becomes ready.
No such leader is left at a raise, which needs every node. So a replica that one has accepted applies the raise only from a leader that has committed since its start.

Asking a majority for their terms would keep those reads local. But a report does not say that its sender is in doubt, so that would need a proof of its own.

**Cost.** Until the raise from format 5 or 9, those reads load the leader, and wait while there is none.

**Tests.** `TestAFollowerAnswersNoReadWhileItsLeaderMayGiveNoProof`, and the simulator's `TestOnlyALeaderAnswersStaleReadsInAFormatWithoutProof`.
The finder's check expected `new` from the second machine after all peers had stopped, which is now refused. With that read made just before they stop, and all else alike, it holds, and is broken without the fix. A second reader confirmed that this moves only a precondition, and leaves the verdict as it was.
