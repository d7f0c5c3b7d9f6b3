# The planted bugs against format 13

All 72 still applied to the source. After the changes below, all are caught.

| mutant | what happened | what was done |
|---|---|---|
| `founding-is-not-noted`, `opened-child-is-born-again` | They survived their story, which showed them in only 4 seeds of 6. | [A second story](../bugs/P5-lead17-kills-in-a-split.md#test) shows each in 10 of 10. |
| `fork-copies-a-later-state` | Once the workers opened their calls, its cluster never got well, and the story had not ended after 17 minutes of CPU. | The story has a bound on messages, of five times what a seed needs. |
| `read-without-read-index` | In one hunt, seed 144 "caught" it for a reason that seems to have nothing to do with it. | Two other hunts caught it by a stale read, at seeds 26 and 5. |

With workers that open their calls, 16 plain seeds, 16 with tight limits, 16 that begin in format 12 and 12 that begin in format 5 broke no promise.

## A convoy on a hot key

That seed 144, at `ec370481` with the mutant, broke the check of progress. It passes without the mutant, but the steps' reads are hints either way, so the mutant
probably only changed the order of events. The runs were not stuck. A backlog of them wanted one counter, which rose only once or twice a second for three minutes.
At the end, a read waited 2.4 s for its turn, by when its visit of 1.5 s was over, and 16 turns in a row ran out without appearing in any answer that a worker took.
One guess is that they went to copies of reads which the simulated client had given up on. The real drivers [could do the same](../bugs/lost-turns.md#the-convoy).
