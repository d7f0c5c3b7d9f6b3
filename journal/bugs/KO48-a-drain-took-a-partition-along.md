# KO48: a test of recoveries lost a partition with its directory

`TestADirectoryWhoseOnlyNodeIsGoneIsMadeAnewOnAnother` had failed on crowded cores, and did so again in 1 run of 60.

**Cause.** The test's own. Its drain now and then takes the directory and a partition to one node. The test stopped that node, and the recovery rightly refused to go on without the partition.

**Fix.** The test looks where the drain has left them, and sets up another cluster if they are together. Its demands are the same.

**Wrong guesses.** A ping that was too short had been suspected as well. And draining that node again does not help: the two moved together each time, until the run was ended.
