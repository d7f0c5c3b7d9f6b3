# KN27: two quick kills quarantined a sound replica

Found by the check of the promises from outside. The replica stayed closed until an operator came.

**Cause.** A kill from outside leaves the same record as an entry that exhausts memory.

**Fix.** A quarantined replica asks its peers, and opens again if one has applied the entry. A file notes that, so it happens once
for each entry. The cost: a node that an entry kills alone dies twice as often before it closes the replica.

**Without such a peer,** the node has the directory reopen the partition after five minutes, once for each entry. It goes through the
directory, since an operator may be refusing the entry at that moment. The cost: an entry that does kill its nodes kills them twice more.
Two kills still begin a quarantine, as `TestTwoKillsWithinASoundEntryBeginNoQuarantine` shows, since they look like an entry that kills.

**Test.** `TestAQuarantineEndsOnceByItselfIfAPeerHasAppliedTheEntry` and `TestALoneReplicasQuarantineEndsByItselfAfterWaitsThatDouble`.

**Later.** A group's only replica, which no peer can release, is reopened after 5 s, and five more times after waits that double. An entry that does kill then
ends its node 14 times within about five minutes, and not 4. The same for larger groups was rejected: a sound entry is released by a peer within seconds
unless all replicas were killed in it, and each try of a deadly one takes down all of the group's nodes at once, with their other partitions.

**Later still.** The runtime copies a crash's last words to a file in the node's folder, so a node knows a crash from a kill. After a kill, a group of several has one early try,
after 5 s. An entry that crashes its nodes costs what it did, and one that has the kernel kill them for memory ends each twice more. An entry that hangs is ended with `SIGQUIT`,
which counts as a crash. `TestAGroupIsTriedEarlyOnlyOnceAndOnlyAfterAKill` and `TestANodeKnowsWhetherItsLastProcessCrashed` have it.

**At last.** "They look like an entry that kills" was too quick. The kernel counts its kills for memory, and a node now notes that count at each start. If the last process did not crash and the count stands,
it was killed from outside, and a quarantine takes six deaths. They still count, since a supervisor may kill for what an entry takes, which then ends its node four more times. The count is the machine's,
so another program's death for memory brings back the old rule for one start.

After kills the tries never end: their wait doubles from five minutes to 21 hours. The directory's replica opens again without asking the directory, which therefore refuses no entry of its own.
`TestTwoKillsWithinASoundEntryBeginNoQuarantine` now tells the node what it would have found, and `TestANodeKnowsWhetherTheKernelMayHaveKilledItsLastProcess` and `TestAQuarantinedDirectoryOpensAgainByItself` have the rest.
