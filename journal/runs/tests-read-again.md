# Changed tests that nobody else had read

A model that wrote none of these changes read them. [The weakened tests of format 14](tests-of-format-14.md#changed-tests-that-their-second-readers-found-weaker) are apart.
All runs shared four cores of a machine whose load was 60 to 280.

## The changes

| change | verdict |
|---|---|
| `fullWithoutHeads` makes exactly three bases | As strict. The store still takes no write until a prune has deleted a file, and the demands are the same. It passed 20 times. |
| `TestTheNodeEchoesItsLatestPing` took any echo from 7 µs on | **Weaker:** the echo of the set-up's own ping passed. Mended. It sends two clocks an hour apart, and each echo must reach its clock and not run ahead. |
| `TestTheMarksOfAClusterThatTookItsStoreBackOutrankADrillsBackup` | As strict for the new rule. A plain restore must now be refused once the drill has had the store twice, and the other three restores are the same. |
| The audit of carts leaves out one kind of letter | Sound. It excuses only a compensation in doubt, without a step, of a cart that may be terminated. It does not check that this one was. It has now run under load: `verify run --seed 1401 --for 60s --nodes 3`, with nine kinds of fault, had 136,745 requests that succeeded. 112 promises held, none was broken, and 23 were not checked. |
| Seven near partitions, and not eight (KO46) | Right, since the tour's first visit takes one of the eight places. The lead over far ones that it demands has risen from one to two. |
| `auditTenders` (KO46) | As strict as before it had any excuse, but for the one letter that a terminate must leave. It wants that letter exactly if the run is marked, with its uid and reason. |
| The recorder's new client (KO46) | Sound. A run that is to stay has another tag, and a deletion keeps its rate when it is repeated. The checker was not loosened. |
| The recorder's time of 1 after a recovery (KO46) | **It could not be confirmed.** The recorder as it is kept has no such correction: `afterRecoveries` takes that time for an old one. So a round with `--unobserved` and `--recover` would again drop most of its runs. |

## Missing tests (KO45, KO47)

| gap | now |
|---|---|
| Nothing noticed if queued steps took no room. | `TestStepsThatWaitInTheQueueTakeRoomInTheWindow`. With that bug planted, it sees 300 steps under way where 68 are allowed. |
| Nothing compared two clones. | `TestTwoClonesOfOneStateHaveTheSameRows` |
| Six seeds were chosen for `restart-trusts-the-cache`. | They are unchanged. But `TestErrorAtEveryStep` and `TestOpenRepeatsWhatMayNotBeSynced` catch that bug without luck, as a run with it showed. |
| The test of HTTP/2 had 599 waits, and not 1,000. | It has since got 700, which is 100 over the limit, and demands the refusals and a write beside them. It is unchanged. |
| The expected failures of what became assumptions were deleted. | Three are back with their fixes: `TestAKeyedStartThatIsSentAgainAfterALossHasItsKeys` (KN11), `TestARecoveryForgetsNoRevocationAndRevokesTheLostNodesKeys` (KN44) and `TestALimitStillCountsItsPoppedJobsAfterARecovery` (KN50). **KN25's load on real processes is not restored.** |

## Tests that failed now and then (KO48)

| test | cause |
|---|---|
| `TestADirectoryWhoseOnlyNodeIsGoneIsMadeAnewOnAnother` | [Found and mended](../bugs/KO48-a-drain-took-a-partition-along.md). It then passed 180 times, in none of which it needed a second cluster. |
| `TestABookingAllocatesLittle` | [Found earlier](../bugs/instruments-in-format-13.md). It passed 20 times. |
| `TestAStopLetsWorkFinishForATimeAndCostsNoAttempt` | **Still not proven.** It passed 10 times. [A stall of the disk](../design/flaky-tests.md#a-stopping-consumers-last-ack) remains the guess. |

## Tests that are skipped, or begin again (KN68, KN70)

`TestTheDefaultTimeOutAbandonsNoCall` passed in all three SDKs, and so did `TestJobsUnderLoadAndFaultsWriteEachPageOnce` and `TestTimesOfCheckpoints`, once each.
`TestALeaderWithLossyLinksHandsOver` passed 20 times and never skipped, though it still may.

**`make stress` has still not passed 20 times in a row**, and was not run. The tests that [begin again](../bugs/verdicts.md) after a stall of the machine are unchanged, as are two in `python_test.go` that have three tries.

## Known issues without an expected failure

Every row has its test. The bullets have these checks, which `make open-checks` runs:

| bullets | checks |
|---|---|
| wrong answers | TY16 |
| needless refusals | TG4, TL6, TL3, TL2, TL9, TP6 |
| disks and memory | DK3, EV1, KN42, KN32, KN32U, TMM6 |
| backups and damage | TOO3, TE3, TN2 |
| stalls | TY19, TNN2, KN41, SD17; [two benchmarks](../bugs/open.md#with-a-benchmark); and for Python 3.11 a case of `test_pings_go_on_while_many_threads_compute`, which showed it in 17 runs of 20 |
| stolen credentials | TJ6 |

TNN2, KN32U and that case are new, and so is `TestAPythonCallOutlastsItsWorkersLink`. Nothing shows these parts of an entry: rot in the index of a catalog's file, a key that a recovery
cannot revoke, a repeat whose type sorts, and a Python worker's node that only falls silent.
