# A review of the old tests that changed for format 10

This is a model's review, by a second reader who wrote none of the changes. It compares the tests, stories and checkers of `5b183740`
with those of `aa901a6e`. New tests were not judged. The verdicts come from reading. Each repair was run, but has had no second reader.

## Strictness that was lost, and is back

| change | what was lost | the repair |
|---|---|---|
| The fuzzer's raise began in format 9 for every other seed. | Format 5 lost half of its seeds. | Each seed runs from both. |
| The fuzzer lets a signal be read again after a race's loser. | That is right, but a loser could also read one that was already read for good. | That fails again, if the loser's time is later. |
| Row 4o of `verify` allows a hold over new keys beside one over old keys. | Any run could be held twice for one loss. | Only one that has continued as new may be, as in the simulator. A forgery shows it. |
| The last release is now that of format 9. | No SDK of format 5 worked through a rolling upgrade. | They do so again, up to the raise, which refuses them (KN20). |
| The story `signals` lost its `in_doubt` line. | An opened call has acted on the signal, so the line was out of date. But nothing took its place. | It demands that nothing is set aside or listed. |
| The driver's test of a stale read after a split hears of a step sooner. | Nothing showed that the read still goes to a leader. | It demands that. |
| A run may allocate 185 objects and 15,000 bytes, up from 175 and 12,500. | It needs 162 and about 13,500. | 175 and 14,000. The further bytes are the cost of BU1. |

## Looser in some way, and accepted

| change | verdict |
|---|---|
| The simulator resumes the pause over new keys. | BU8 needs it. It is bounded for each loss, and only for a run that has continued as new. |
| The fuzzer excuses an update whose writes a recovery took. | The old demand was wrong. Only the very commits that were lost are excused. |
| The fuzzer knows held-back steps, remnants and adoptions. | These are new waits. A run with a remnant escapes the check for being stuck, on the views' own count. Tame seeds still demand at the end that no row of a run is left. |
| Lapsed leases get their retention before the fuzzer's last audit. | Only that new table does. |
| Three tests of children wait 11 s after a terminate. | The product now waits for stray calls. The demands are the same. |
| A deploy without a version blocks a run that is in a call. Python's mended code keeps an open call. | Both follow from opening every call. The run used to go on, so this is a real cost. One key for the call is still demanded. |
| SDKs of formats 1 and 5 are tried before the raise, and other tests take those of format 9. | A new test demands their refusal after it. No test now has workers of format 5 with bound children or a full history in format 9. |
| The example of a cart no longer shows `ErrRunEnded`. | The story `signals` still demands that refusal. |

## As strict, or stricter

| change | verdict |
|---|---|
| A signal's key with another payload is refused. | The old answer dropped data silently. The simulator still demands that such a copy is never read, and that another is accounted for. It would accept the old answer, but the stories and the random test do not. |
| Searches and counts have a successor in its predecessor's place. | The old expectation was WF6. Lists are now compared with descriptions too. |
| A loser's compensation no longer yields the run. A signal says `started`. Two tests expect the pause over new keys. | Each demands the new behaviour as exactly as the old. |
| Schedules make up every start, and lose format 5's days when set again. | The old tests demanded KN8 and KN21. |
| A backup shares with the last but one. | The same damage and demands, moved to that backup. |
| Upgrades, saved folders and restores have format 9 too. | Format 5 keeps every demand. But the trials of faults in a mixed cluster begin only in format 5, and the upgrade from 9 tries no command that is too new. |
| Open calls show in descriptions, raw connections state a revision, and helpers have new names. | No demand is lost. |

## The checks of BU9 and LD16

No replacements were found. The fixes' author ran the original checks, and the logs say that they and their controls hold. They were not run again here.

The new unit tests add to those checks, and cannot stand in for them. BU9's lists by workflow, but has no count by status and no real raise.
LD16's counts the paused runs exactly for each format, which the check does not. But it has no real restore, and compares no keys.

## A second review: the changes since `2736c2dd`

This too is a model's review, by a reader who wrote none of the changes. It goes up to `14ef2555`. The verdicts come from reading,
unless a row says otherwise. New tests were not judged. The repairs are the reviewer's, and have had no second reader.

| change | verdict | why |
|---|---|---|
| The test that a write from an outbox is not taken for a step was deleted. | loosened, and repaired | A new test overwrote its file. `TestAWriteFromAnOutboxIsNotTakenForAStep` is back unchanged, and passes. |
| The mixed trials resume runs whose keys may be new. | loosened, and repaired | The pause is right, but any run was resumed, however often. Now only errands and their children are, once each. The trial with a vouch passed twice, and the one with an heir was not run. |
| `TestRandomRuns` fails a run that home has blocked past its failure. | loosened, and repaired | KN17 needs that, but it believed home, so a wrong block passed too. It now demands that a compensation was sent, and passes. It does not check that the run had children. |
| PT5's expected failure gave way to `test_pings_go_on_while_many_calls_compute`. | loosened, and repaired | The new test has the SDK's threads, and counts pings where the old bounded their gaps. The old one, with the user's threads, was run and still fails: a gap of 3.3 s cost the lease. Both are kept. |
| Large results of children: `full_test.go` plays all 20 waits, and the conformance test forces no order. | rightly changed | They expected or avoided KN28's refusal. |
| A restored token works only once it is reinstated. | rightly changed | The old demand was KN44. Both refusals are demanded too. |
| Two tests of the log, and the trial of a damaged shared log, damage both manifests. | rightly changed | One alone now costs nothing, which `TestADamagedManifestCostsNoLog` and the trial demand. |
| Opening a long log may take 99 reads, up from 67. | rightly changed | LG4's fix reads two segments in 32 windows. Reading all 128 entries would still fail. |
| A field that older code carries keeps its place. | rightly changed | The same fields and values are demanded, byte for byte. |
| The views' harness stamps the newest format. The story `lease` has other words, and the last audit waits for lapsed leases. | rightly changed | They tried only the unmended logic. That now rests on the guard of format 9 and on the tests that name a format. |
| Four tests of leases that ran out discard the dead job. | as strict | An unseen job now comes back. Handing out the stale one still fails them. |
| A child that only waits has no deadline. | as strict | The demands are the same. "a child that polls for a signal hands the room back" (a test until format 13) has the timed wait. |
| The mutant `split-overtakes-no-heir` has a new text. | as strict | It is the same fault. It was run, and `TestTheTermsOfANewHalfDoNotOvertakeTheOldOnesHeir` catches it. |
| The test of a new leader's counted time starts all clocks a minute back. | as strict | The old cases keep their demands, and one is added. |
| The open checks of FW7, IF8, KN17 to KN19, LG3, LG4, ND3, OP3, OP7, OP8, PT5, RC1, ST2, TY4 and TY5 are gone. | rightly changed | Each bug's file names a plain test. The checks were not run again for this review. |
| `verify` and the Go subject leave out a TTL of zero. The benchmark has `--drain`. The suite prints less of a failed package. | as strict | The requests, the default of 60 s and the verdicts are the same. |
| Format 10's saved data was made again. | rightly changed | It is not released. That of older formats is untouched. |
| Tests of heirs, recalls, two vouches, pace, a crowd of steps and rights follow new signatures, helpers or routes. | as strict | No case or limit is changed. The crowd's count is now checked too. Other old tests only gained cases. |
