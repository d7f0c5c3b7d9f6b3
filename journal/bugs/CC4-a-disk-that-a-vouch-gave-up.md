# CC4: a vouch counted a disk that an earlier vouch had given up

Found by a tester of the operator's tools, on real processes.

**How it showed.** After a power cut, the operator vouched without node 3. Later node 2 died, and node 3 came back. The status asked for another vouch, and `cluster recover` refused.
The vouch said that every group had a leader, and nothing served: node 1 won with node 3's vote, fenced it, and so lost its majority.

**Cause.** A member learns of its fence only from a leader's verdict, and forgets it at a restart. Until then its `Holding` was not `Lost`, and `hasQuorum` counted it.

**Fix.** A `Holding` lists the fences of the vouches in whose era the replica has committed an entry. `hasQuorum` takes a member whose last term is below such a fence for a disk that is known to be old,
as it will be once a leader has judged it. The status and `vouch --all` then offer no vouch, and `recover` is accepted. A fence with no committed entry after it does not count, since the silent member's history may yet win.

**Tests.** `TestADiskThatAVouchGaveUpDoesNotCountTowardsTheNext`, and two cases of `TestWhatIsRecoveredFromWhere`.

**Cost.** One more field in the status.

**Relatives.** `cluster vouch --addr` for one node asks no other node, and so is still accepted here.
