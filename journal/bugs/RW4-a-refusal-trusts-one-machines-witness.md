# RW4: a refusal trusted one machine's witness

Found by an independent test of replicas, in a search for old evidence that is believed after a move.

**How it showed.** A node acknowledged a transaction on its second machine, and both followers died in that entry. The node went back to its first machine. `cluster refuse` succeeded without `--force`, and the transaction was gone.
It was the same if the node took its current folder along.

**Cause.** The bound on what a node has ever applied lies in the witness, and so is of one machine. It was taken for the member's whole life.

**Fix.** Doubt clears the bound. And it counts only if no peer knows of a later table or incarnation, which quarantined peers can say too. [The proof](../design/old-disks.md#when-a-proven-folder-may-answer) has the argument.

| option | why not |
|---|---|
| Only clear the bound in doubt | A left-behind folder is not in doubt while its peers are closed. |
| Count a bound only from a start that a leader has accepted | A replica that dies in its replay never gets that far, so every refusal would need `--force`. |
| Send the rosters | They do not list a new member, and a closed replica has no table. |

**Cost.** A refusal needs `--force` if a replica has merely missed the last change of members, or if only some nodes run a release that reports its lives.

**Tests.** `TestALeftBehindFolderLetsNoAcknowledgedCommandBeRefused` has real processes. The simulator keeps no bounds, so the mutants `lives-leave-out-incarnations` and `doubt-keeps-the-bounds` point at
`TestAFolderThatWasLeftBehindKnowsOfFewerLivesThanItsPeers` and `TestDoubtClearsTheBoundOnWhatWasEverApplied`.
