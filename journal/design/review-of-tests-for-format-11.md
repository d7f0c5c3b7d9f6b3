# A review of the tests that changed for format 11

This is a second reading of the tests that have changed since `6e941168`, and of five earlier changes.

## The job that seemed to vanish

The [inferred cause](../bugs/a-trial-took-a-revived-job-for-a-lost-one.md) can happen. Behind a proxy that stalled, a third `Pop` was canceled.
The queue then counted one dead letter and nothing else. When the link resumed, the job was ready, and the list of dead letters was empty.
That does not prove that the failed trial went so.

| Other cause | Verdict |
|---|---|
| The job was lost. | It is unlikely. Its partition's last election and change of members came nine seconds before the push. A loss still fails the check. |
| The count missed a live job. | Reading found no such path, but the record would look the same, and the second drain would have hidden it. Now each job that turns up after an outdated count must be covered by that count's dead letters. |

## Changed tests

| Test | Verdict |
|---|---|
| The audits of signals, in the simulator and in `random_test.go` | Justified. They allow one letter in doubt, and only where the history shows the cancel. |
| The replicas' groups | Most are now founded in format 11. A test with only seed 1 no longer covers format 5. |
| The fuzzer, the override stories, the mutants, the race stage, the booking's allocations, the rival's folder, the table of endings, the stalling link, Python's guide, restart and pings | Stricter. |
| `TestOnlyItsOwnRaceWaitsForALosersChild`, the late success's error code, the story `stuck-calls`, `TestCodeThatOutlastsItsTimeOutShowsAsFailing`, acks through a second client in Go and TypeScript | Each follows an intended change, and checks as much. |
| Go's edits beside unknown fields | More edits may be refused, as intended. Wrong results are checked more strictly. The case "weights shift" was dropped, and now has a test of its own. |
| Pairs of types in Python and TypeScript | They are new, and shrank with their fix: only fields at the top are passed on. Python has an expected failure for the rest. |
| Two counts of attempts in `workflows.test.ts` | As strict. They have five tries for three, but only after a measured stall. |
| `TestATransactionEndsBesidePlainPuts` | It is an expected failure again, with its old text, since its fix was undone. |
| The lone voter that is cut off | It cuts every link and starts no successor, so old links that still work are no longer covered. |
| `TestAParentThatStoodAsideGetsItsRoomBackWhenItStopsWaiting` | It was deleted though TY3 is only partly fixed. It is back as an expected failure, for a parent that must work first. |
| The other deleted checks of open bugs | Their bugs have ordinary tests now. That of DK3 came back when its fix was undone. |
| `TestANodeWhoseSharedLogIsDamagedIsRebuilt` | Stricter. One damaged manifest must cost no rebuild, and two must cause one. |
| SD2 | Weaker: the exit that must leave no step has lost its condition. The rest of PT15 has a strict expected failure. |
| LF5 | Justified. A release counts as an attempt, and the test requires the dead letter. |
| `awaitTwoLeaders` | As strict. It waits before the load begins, and a fault that misses still fails. |
| The bystander in `control_test.go` | As strict. Every SDK opens its calls, so exactly that call must be open. |

## Failures by chance

Most new Go tests ran 20 times each, and 16 that use real time also ran beside 14 busy loops on three cores. Six conformance tests ran twice,
beside six loops for part of the time. The other conformance tests, the last additions, and the Python and TypeScript suites were only read.

| Test | Verdict |
|---|---|
| `TestALeaderWithLossyLinksHandsOver` | It failed 8 times of 10 beside the loops. A node never blames a link for time in which it could not run, so **a starved leader with lossy links keeps its lead**. The test now skips in place of failing if it has measured such starvation, and is otherwise unchanged. Two new tests check the suspicion and the measurement without real time. |
| `TestAPopInATransactionWithoutTheCodecsKeyCostsNoAttempt` | By reading, a stall of 500 ms cost the job an attempt. The lease now doubles after a measured stall. |
| `test_a_slow_codec_does_not_use_up_the_time_of_a_commit`, `busy-elsewhere.test.ts` | Unchanged, and still at risk. A stall of two seconds fails the first. The second has once overrun its 30 s on three crowded cores. In 76 later runs it never failed, and its time followed its share of those cores: up to 2 s alone, 4 s beside 14 loops, and 23 s beside 80. |
| `TestARunIsNotPausedForTheLossOfAPythonWorkersNode` | It passed 30 of 30 times, six at once beside 20 loops on three cores. |
