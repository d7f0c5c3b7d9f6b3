# The changes to the fuzzer and the simulator for format 13

A second reader, a model, has read these diffs against `c0b31c01`.

| change | verdict |
|---|---|
| A loser's read of a signal counts as one that may go back, also after the win. This followed a failure. | The views were right. In that trial a loser's compensation read the signal and did nothing more, so [it goes back](../../docs/guides/select.md#races). **The oracle was wider than that:** it excused ordinary waits too. It excuses only compensations, and that trial passes. |
| An attempt at a site keeps the `compensating` of its opening. This followed a failure. | Sound: home judges the opening, and only a worker that contradicts itself gets past. **Coverage was lost** in the trials that send wrong commands on purpose, which contradict themselves again. |
| The last audit lets rows of `releases` stay after a recovery. | Sound. There is one for each workflow that was released, and it must last. |
| It lets rows of `keys` stay after a recovery. | Sound, but wider than needed. Only the fault of a deposed leader puts keys, so only its trials may keep any. |
| Four seeds in ten run programs. | The default run keeps its six random seeds. **`make fuzz` had lost 120 of its 300 random trials**, so it has 500 seeds. |
| Seeds 1 to 6 draw more kinds of commands. | Sound. No check was removed. |
| The search for format 9's wrong order begins at seed 32. | Sound. The seeds and the demand are the same. |
| `-trace` checks no more rows than a plain run. | Sound, and needed for a trace to repeat its trial. |
| A rule of the row excuses a call that the barrier has let go in a run without room. | Sound. Such a row outlasts the raise, and `checkRun` forbids it in trials of format 13. |
| The simulator's workers open their calls, and it cancels and then terminates runs. | Sound. The other actions keep their rates, and two more counts are demanded. |
| The story of a member that is founded twice has a twin, and that of kills at a fork a bound on messages. | Stricter. The first story is unchanged, and the second had no bound. |
| The mutants' `seeds.json` has other seeds. | Sound. They only say which seed last caught each mutant, and none was removed. |

## New seeds

None of these found anything. They ran on the code of several commits, from `33e90f83` on.

| trials | how many |
|---|---|
| format 13, from seed 5001 on | 642, and 19 of 2,500 rounds, and 12 with payloads of up to 300 kB |
| a raise from format 5, 9 or 12, from seed 6001 on | 330 |
| the builds of formats 9 and 12 beside today's views, from seed 7001 on | 86 seeds each |
| the views' own stories, played to those builds | 1,703 of format 9, and 1,805 of format 12 |

One more story differed. It gave a bulk action uids in format 12, which a leader refuses, so a story's log ends at such a command.
A reading of the views' diff found no change without its gate.

To record stories of format 9, run each test in a process of its own. A few panic there, since they demand later behaviour or set the format back.

**A lead.** `scheduleReminders` inserts its row as a review did. Two calls with one mark, in one millisecond and before the row's turn, would break the same assertion of strict stores.
Other stores replace the row. No seed has shown it.
