# UB4: a store that passed from a trial to an heir forgot the trial

An independent test of the stores lost the real cluster while a trial had its store. After the heir's adoption, a prune deleted the only real backup, and a plain restore served the trial's data.

**Cause.** A trial was known by the store's return to a cluster that had had it before. An heir has a new id.

**Fix.** A restored layout names the cluster that it comes from. If that was an earlier owner, the heir's adoption records the store as passing through it.
So a cluster that is given up for an older instant of its predecessor counts as a trial too, which only keeps more, and asks for a name.

**Test.** `TestAStoreThatPassesFromATrialToTheOwnersHeirKeepsTheOwnersBackup`.
