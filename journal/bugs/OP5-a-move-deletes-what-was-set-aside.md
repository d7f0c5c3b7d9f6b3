# OP5: a move deleted what had been set aside

Found by an independent test. It lay within the replica's folder.

**Fix.** It is moved up into the data folder first.

**Test.** `TestADrainSparesWhatAReplicaHasKeptForTheOperator`.
