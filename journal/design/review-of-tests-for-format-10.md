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
