# TLL1 to TLL3: open finds in the repairs of drains and revocations

Found by an independent test of the repairs of TNN1 and TMM3, on real processes. Each has its check under `make open-checks`. No fix has been tried.

| id | how it shows | cause | what would mend it |
|---|---|---|---|
| TLL1 | During a tie and a drain, all nodes restart, and the drained one comes late. Its replica, the only right one, is deleted. | A tie is kept only in memory. | The directory keeps it in the layout until all have agreed. |
| TLL2 | An outvoted follower's node is switched off, and `cluster remove` replaces nothing until it is lost. That came with TNN1's repair, which is kept since TNN1 lost data. | Its sound peers say that they disagree too. | A replica whose digest has a majority says so. |
| TLL3 | After seven rotations and a new token of the first name, a revocation misses a descendant. | A lineage that was cut counts only for older admins, and that name's token is newer now. | To count it for every admin would end unrelated tokens after each theft. A name's first id could be kept. |

That test also ran two rounds of the recorder on the repaired code, with 78 faults. Both held, once its rule D51 allowed the new letter for a run that is terminated between steps.
