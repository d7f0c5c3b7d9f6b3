# TOO1: a store that was given back forgot its trial

Found by an independent test of the fixes to stores.

**How it showed.** A trial had had the store, which was then given back. `prune --keep 2` deleted the owner's only backup and kept the trial's two. After that, or after an heir's adoption, a plain restore gave the trial's data without a word.

**Cause.** "Given back" was inferred from an earlier backup of the present owner. An heir has none, and a prune deletes them. The prune counted everybody's backups.

**Fix.** Each head lists the store's former owners in order. A cluster is a trial if the store has since returned to one that had it before. Its instants are restored only by name, and its backups and bases do not count in a prune. Walking the heads would need no field, but there is one for each backup ever taken.

**What is left.** While a trial has the store it is the owner, and a prune then may delete the real cluster's backups.

**A changed test.** `TestTheMarksOfAClusterThatTookItsStoreBackOutrankADrillsBackup` ends by giving the store to the drill a second time. A plain restore is then refused, as after any giving back, and the named one still gives the marks.

**Tests.** `TestAGivenBackStoreKeepsItsOwnersBackupsAndRemembersItsTrial` and `TestATrialsBasesDoNotPushTheOwnersOutOfAnArchive`.
