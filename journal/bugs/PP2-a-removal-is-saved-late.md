# PP2: a lone directory waited for a node that had been removed

Found by a tester of the operator's tools, on real processes, in three runs of four.

**How it showed.** With one replica of each partition, the power was cut 2 s after `cluster remove`. The directory then waited for the removed node until someone vouched. This broke D86, and lost nothing.

**Cause.** After a reboot, a directory of one waits for every node that its saved layout names. A node saves a layout at once only if a part that is urgent has changed, and otherwise within 10 s. A removal was not urgent.

**Fix.** It is now, and so is a revoked key. A power cut in the moment before that save ends still needs a vouch.

**Test.** `TestARemovalIsSavedAtOnce`. The tester's script passes on real processes.

**Cost.** Each node writes its layout once more for each removal.
