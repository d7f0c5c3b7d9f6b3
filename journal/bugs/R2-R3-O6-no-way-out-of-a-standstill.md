# R2, R3, O6: a group without a leader had no named way out

Found by the review of the whole system at `83aab9c`.

**How it showed.** `vouch --all` said that no group waited, and `recover` that there was nothing to recover. That happened when the third node had answered once and then died (R2), when it was up but could not open
its replica (R3), and when it was dead and a second node had an old disk (O6).

**Cause.** The two commands judged a majority by different tests. A replica that had resumed did not say whom it still waited for, and a node that answered was expected to report soon.

**Fix.** `hasQuorum` is now the one test. A disk that is known to be old counts in it only while every voter is there. A group that fails it is for `recover`. One that passes, and waits only for nodes that are silent or whose replicas are closed, is for `vouch --all`.
A replica that has resumed, hears no leader and is below its floor names the nodes whose logs make that floor.

**Test.** `TestAStandstillForANodeThatAnsweredOnceEndsWithAVouch`, `TestAStandstillForAClosedReplicaEndsWithAVouch` and `TestAGroupWithADeadNodeAndAnOldDiskCanBeRecovered`, in `internal/node`.

**Cost.** One field in a replica's status. No rule of consensus has changed. A closed replica that a vouch goes on without is fenced and rebuilt, like a silent one.

**Relatives.** A closed replica still answers no roll call, so a rebooted peer of it needs the operator. A replica that is only slow to open counts as closed for that time, but the operator must still name its node.

**Review.** A second reader replaced the sleeps and the skip in `blackout_test.go` by waits for the leader to step down and for its report to arrive. The command line's part of R3 has a test now,
`TestAVouchGoesOnWithoutAClosedReplicaButNotWithoutANodeThatIsOnlyCutOff`, which fails without it.
With `floorHolders` taken out, the case "both have heard from it" fails, and "one has heard from it" does not.
