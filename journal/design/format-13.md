# Format 13: gates that name their format, and no code for old SDKs

**The problem.** `Mended()` meant "later than the last release". With a third live format, raising `format.Last` to 12 would have
switched off format 12's behaviour at 118 gates, and at five more places outside the views, with no compiler error.

| option | evidence | verdict |
|---|---|---|
| Freeze the views as `view12`, and delete the gates | A prototype copied 24,700 lines, aliased 15 types and added 25 lines of adapter. The saved data of formats 5, 9 and 12 passed. | No. Every release's data must go on opening, so each release would add such a copy. |
| Keep `Mended`, and add a second word for 13 | | No. The next release would meet the same trap. |
| `HasFormat(12)`, `HasFormat(13)`, and no `format.Last` | One mechanical change. With the constant gone, each use had to name a number. | **Chosen.** |

The fuzzer's logs are played to real builds of `aa901a6e` and `c0b31c01` and to the live views, which must agree on digests, replies and
work after each entry. Format 13's data is saved once, at its release: format 12 took three numbers, because data was saved while it still changed.

## Older SDKs

A client that states no revision is now refused in every format. That deleted the probe which told the SDKs of formats 1 and 5
apart by a wrong time in the greeting, and the renaming of selects and races for the latter.

The SDKs of formats 9 and 12 both state revision 3, so only a claim's `opens_calls` tells their workers apart. Refusing every claim
without it at format 13 looked like one line, and was wrong: a sound worker sets the field only once it has heard that the cluster has
format 12, so after a raise straight from 5 or 9 its parked and repeated claims lack it, and an `INVALID` ends a worker.

| option | verdict |
|---|---|
| Refuse in the views, a minute after the first entry of format 13 | It needs a row, and every story of the views would have to claim as a new worker does. |
| The leader remembers when it saw the raise | A restart just after the raise forgets it, and a trial does exactly that. |
| The layout has the raise's time, and the leader refuses claims that were first sent a minute later | **Chosen.** No entry changes. |

The simulator's workers had never set `opens_calls`, so it had tested the path that no current SDK takes. They set it now, and it also raises from format 12.

## Bounds that were dropped in silence

- `Limits/Set` with no bound removed the limit. It is refused, in TypeScript too.
- At format 5, setting one bound dropped the others (KN21). The clients now always say which bounds stay, and that format refuses
  the field. Reading the limit first, to refuse only what would really drop something, was rejected: it races, and needs twins in two SDKs.
  A schedule from format 5 keeps its days until the raise, since entries must apply as in their release.
- Bounding a stream's size cancelled the default age. No new field was needed: `own_retention` now means only that the age is the
  stream's own. Such a stream is trimmed on the agenda that waits for the directory, which readers cannot see. An older row cannot say
  whether its age of 0 was meant, so it stays as it is.
