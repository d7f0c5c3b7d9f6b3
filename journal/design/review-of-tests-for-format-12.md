# A review of the tests that changed for format 12

This is a second reading of every test, rule of the fuzzer and check that was changed or deleted since `59259252`.
It asks whether the old one was wrong, and whether the new one is as strict. Only the fuzzer's verdicts rest on runs. The others rest on reading.

## The fuzzer

[Three rules were eased](../bugs/the-fuzzer-lagged-behind-two-fixes.md). With the old ones put back at `7a5598fe`, seeds 14 and 17 of
`TestSeeds` and seed 56 of `TestWorkGoesOnAcrossARaise` failed as their author said. Seed 18 passed.

| Rule | Verdict |
|---|---|
| A first cancel ends a pause over a fork, a source or a parent. | The old rule was wrong. The manual excepts only keys and effects in doubt, and the fuzzer still demands that those pauses last. |
| A step that waits for room needs no timer. | As strict. The state is new, and the fuzzer demands that its run stands aside and wants room. |
| A loser's signal may be read again though its loss is not recorded. | The old rule was wrong, since a join can come first. But the new one excused a second read from the win on, and signals go back only at the join. It now demands the join too. That change is this reader's own, and passed 60 seeds of both tests. |

Two bugs were planted, and played on 60 seeds of both tests. A join that also gives back the winner's signals failed three trials as "read twice".
Giving back at the win as well as at the join failed two, but only on an assertion of the store. Both results were the same with and without
the demand for a join. The first six seeds, which are those of CI, caught neither.

## Tests that are weaker

| Test | Verdict |
|---|---|
| Python's test that a run is blocked if a model would round its next input | The old one demanded SY3, and went with that block. Its successor demands the digits, but is expected to fail, so the number is now rounded in silence (CB1). |
| The property tests | Each run is as strict, but `make test` and `make race` now draw the same cases every time. Only `make stress` and a plain `go test` draw new ones. |

## Other tests

| Test | Verdict |
|---|---|
| `TestADeposedLeaderReadmitsNobody` | Stricter. Its faults, times and bound on messages are the same, and it also demands that the deposed leader commits nothing new. |
| `TestALoneVoterThatIsReplacedWhileCutOffAcknowledgesNothing` | As strict. It cuts the same links and demands the same, through a helper that a test with a drained node shares. It still starts no successor. |
| `TestDrainedNodesMakeNoOtherAMinority` | The old one demanded the cause of OY1. It now holds only for drained nodes that were seen to be off, and `TestADrainedNodeCountsUntilItIsSeenToBeOff` has the other cases. |
| `TestALoneVoterThatWasFrozenGoesOnWhereNothingHasReplacedIt` | As strict. Its dials are as slow, and end early only once the test is over. |
| The expected failure for a schedule on a nearly full disk | Stricter. `TestAScheduleStartsItsRunsOnlyOnceTheDiskHasRoom` also counts the runs that are made up. What is left of EV1 has a new expected failure. |
| Pairs of types in Python and TypeScript | Stricter. They demand every unknown field, and not only those at the top. Python's expected failure is now for a copied object, and accepts only a failed assertion. |
| `test_a_put_does_not_round_a_number_that_it_has_read` | It follows an intended change. A put that was refused must now keep every digit, and one of the rounded number is still refused. |
| `TestARunWithBranchesOrAChildIsNotHeldBesideItsFirstAbandonedCode`, `TestARunStaysBesideItsAbandonedCodeButMakesWayForBranchesAndChildren` | Both were renamed, and keep all their cases. The second has two more. |
| The tests of a renamed field in both `pairs` files | As strict. They demand the same bytes through a new helper, and Python's has one more case. |
| "all code is told who made an input and which fields were only passed on" | Stricter. Its first form demanded that code of the same version be told nothing, which was a part of CY2. It now demands the exact version and names for all code, in a fork too. |
| `TestARunAllocatesLittle`, and the other budgets of the Go SDK | Unchanged in the end. To let the best of three counts decide was weaker, and [was taken back](flaky-tests.md#an-allocation-budget-with-no-room-left). |
| `test_a_passed_on_field_does_not_hide_its_namesake_elsewhere` | It went from an expected failure to a test with SY5's fix. Its namesake is now in another row of a list, and no longer at another depth. The hashes that two tests demand follow that fix. |
| The check of ZX4 | It went with its bug. `TestADeadNodeThatIsEmptiedWaitsForNoRoomInItsZone` has its case, but without real processes. |
| The check of GO26 | It went with its bug. The conformance suite demands that a branch and a parent are held, but no test has one of them kill its workers until it is paused. |
