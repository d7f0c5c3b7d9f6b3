# The checks at the release of format 14

All ran on one crowded machine. [The timings](costs-of-format-14.md#at-the-release) and [the last records against the promises](promises-at-the-release-of-format-14.md) have their own entries.

## Independent tests

Models that wrote none of the code made 55 finds. Each has a file in [the bugs](../bugs/README.md), or is named in that of its kind.

| letters | what was tested | finds |
|---|---|---|
| UA, UB, UC, UD | `5e3fecac`: the record, the core and stores, all SDKs of both releases, and the upgrade | 3, 4, 4, 3 |
| UE, and then UJ | The fixes of runs after a loss and of terminates, and their repairs | 6, 4 |
| UF, and then UK | Ties of digests, and their repairs | 2, 2 |
| UG, UI | Values, remote workers and large replies | 8, 3 |
| UH | The shipper's sources, and races under a limit | 3 |
| UM | The repairs of UH to UK | 5 |
| UL, UN, UO, UP | Four records on what was to be the last code, and readings beside them | 2, 2, 2, 2 |

Most of the later finds came from the fixes. Five were taken back, each a guess or a bound that no rule stood behind: which lists are sets (UG1 to UG7), the quickest source (UH1),
tidying without a second reading (UI2), a bolder pairing of sets (UG5), and the end of a reused id's pauses (UM4, UO1).
Each of those tests found something new, and only a last record of eight rounds did not. So the finds have not run dry. Runs after a loss are the weakest part.

The record at `5e3fecac` had 52 rounds, 1,436 faults and 1,726,227 requests that succeeded. It found UA1. [That at `f6d546be`](promises-after-the-fixes-of-format-14.md) had 29.

## Seeds and checks

At `280624d1`, 1,200 seeds that had never been played passed: 400 each from 27021000 and 27022000, 200 from 1327011400, and 100 each from 1027011400 and 1227011400. The last three raise formats 13, 5 and 12.
That is 800 short of the 2,000 that were wanted. Those, and 5,000 new trials of families, had not ended when this was written. The mutants were all caught at `0108cda8`.
After `280624d1` the product got only the fixes of UN1 and UM5, and lost that of UJ1.

| check, at `280624d1` | result |
|---|---|
| The 204 checks of older bugs | 188 held. Fifteen are [those that no longer run](checks-that-no-longer-run.md). LD16 was broken once, and then held three times: under load, its wait had reached a period that the lost history never had. |
| The 82 checks of the bugs found at `f3fb8e5f` | 77 held. SD17 is a known issue. AR3, AR5, OP12 and US24 [cannot accept their fixes](tests-of-format-14.md#checks-that-had-to-be-adapted), and their adapted forms were not run again. |
| The 128 checks of later finds that had held at `5e3fecac` | 126 held. TL5 is open in TypeScript, by chance. TN5 was broken once on full cores, and then held seven times. A follower had probably taken rows there, which leaves a tie with its alarm. That was not confirmed. |
| The upgrade from `f3fb8e5f`: under load with 3,000 sleepers and a shipper, folders after a kill, its backups and archive, and 14 of its examples | All 74 checks passed, as at `5e3fecac` and `f6d546be`. Its stores were folders, and its load 100 bookings a second. |

## The saved data

`make save-format` ran at `47bb920b`, and the released views replay it alike. Its script now also has a claim's warmth, given names, reported compensations, and a terminate between steps. It has no loss and no full disk, so only the views' own tests pin what format 14 does there.

## Tests that changed

| test | its second reader's verdict |
|---|---|
| The harness of the workflow views marks entries as confirmed unless a story cuts a partition off | **Looser than a real leader**, which leaves two entries unconfirmed. With that, 14 stories would fail, and nobody has judged each. |
| `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack` resumes a run whose start was called twice | Narrowly looser. It follows the runbook for a pause that is new. |
| The simulator's audit of letters | Stricter for commits. After a vouch or a recovery it allows a letter for a step without an outcome, and demands none. |
| The directory's model holds all moves in a tie | Looser. Real replicas now have the rule, and a stricter test. |
| `TestCheckpoints` plays six seeds | As strict for each, and its guard of coverage is easier to meet. |
| The fuzzer lets the mark of a contested id last its year | As strict as the design allows. It misses a false mark, which the views' tests catch. No test notices a mark that goes early. |

## Leads that nobody has run

- No test fails without the case of `offerSnapshots` that withdraws an offer during a tie. Followers that agree with the leader also keep a copy at each snapshot then.
- A backup from during a tie carries its dispute into the restored cluster, as a brief false alarm. Growing the number of replicas makes no comparison first.
- A new archive once got a gap in its first 5 s, with a `--keep-log` of 16 MiB. After one recovery, `limit usage` showed 536 held jobs of 300.
- A scan of 1 MB values over 128 partitions gives about three keys a second. Large replies to turns are outside the node's budget.
- A recovery whose coordinator and heir have different builds may leave tokens unsuspended. An heir that was restored on nodes of the last release keeps UB4.
- Of [five older leads](older-leads.md), only one is settled.
