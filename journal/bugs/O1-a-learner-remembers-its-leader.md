# O1: `cluster recover` was refused for ever because a learner remembered its leader

Found by the review of the whole system at `83aab9c`.

**How it showed.** The majority was lost while a new replica was catching up. Every recovery was refused with "node 7 says that node 4 leads", though node 4 had stepped down.

**Cause.** Only a campaign makes Raft forget a leader, and a learner never campaigns.

**Fix.** A replica that does not lead names no leader once it has had no heartbeat for two election time-outs. The time of a rest does not count.

**Test.** `TestAMajorityThatIsLostWhileALearnerCatchesUpCanBeRecovered` in `internal/node`.

**Cost.** None. Only the status has changed.

**Relatives.** `cluster refuse`, the health check and the wait for a quarantine read the same field. The rule also covers a replica in doubt, which may not campaign either.

**Review.** A second reader also lost the leader itself, after the group had been idle for eight seconds. The recovery succeeded twice of twice.
