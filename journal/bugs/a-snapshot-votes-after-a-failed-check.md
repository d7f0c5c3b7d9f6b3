# A snapshot voted after a failed check

An independent test of [KO4](KO4-nobody-checks-a-busy-leader.md)'s fix found it by reading. It was then shown in a simulated group, and not on real processes.

**How it showed.** A leader got an entry wrong in a stretch that all execute, and a follower was rebuilt from it. The two outvoted the only sound replica, which was rebuilt too.

**Cause.** After such a failed check a replica counted every digest, since those that take rows had executed that stretch as well. One that came from a later snapshot had not.

**Fix.** A replica that opens a state with givers names itself among them, and such a digest has no vote. No field has changed.

**Cost.** A follower that restarts after taking rows looks the same, so until all have agreed it helps to rebuild no damaged peer.

**Test.** `TestAReplicaThatCameFromASnapshotOutvotesNobodyAfterAFailedCheck`.
