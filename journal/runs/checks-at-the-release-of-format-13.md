# The checks at the release of format 13

All ran on one crowded machine, at `da0166ae` unless a row says otherwise. One change of the product came later: `9334853c` [bounds the replies to claims](../bugs/window-under-test.md).
It has had CI, with its seeds and its mutants, and three rounds of the outside recorder, run by the author of that change: seeds 3001 to 3003, with the shelf, followers' rows, power cuts and each SDK's workers.
Those had 88 faults and 115,454 requests that succeeded, and broke nothing. [The promises](promises-at-the-release-of-format-13.md) and [the timings](peak-and-sleepers.md) have their own entries.

| check | result |
|---|---|
| 2,000 seeds that had never been played: 1,700 from 27011000, and 150 each from 1027011000 and 1227011000, which raise formats 5 and 12 | **One failed.** Seed 27011037 found [a late heartbeat](../bugs/a-late-heartbeat-and-a-left-behind-folder.md), which is open. |
| The mutants, at `9334853c` | All 102 were caught. |
| The 192 checks of known bugs | 178 held. The others are [the same fourteen](checks-of-format-13.md#the-reproductions-of-known-bugs) as before, with the same results. Their ports were not run again. |
| The twelve newer cases | Eleven held. RD4 founds two nodes, which is refused. |
| `tools/upgrade-under-load` from `c0b31c01`, with three nodes, four partitions and that release's workers | The audit of 1,150,256 bookings passed, and no node logged an error. A million were asleep, and 1,500 woke each second beside 1,000 new ones. Every replica had format 13 after 61 s. |
| The SDKs outside the checkout, at `07bb592d` | The tutorial ran with the packaged program and the packaged Go module. Go also came from a local git repository, and TypeScript from its package and from a `git+file:` URL. |

## The saved data

`make save-format` ran at `2273120c`. Its script now also leaves 64 runs on the shelf, a schedule with a time zone, a deletion and an overdue call, and ships an archive across its split.
The saved stores are too small for a saved filter of ids, which a store can make anew. The built-in time zones are 2026f, which was Debian's newest.
