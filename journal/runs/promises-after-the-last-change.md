# The promises, after the last change of format 13

A model that wrote none of the code recorded what clients and workers sent and got under faults, and held the record to [the promises](../../verify/promises.md).
It used [the outside recorder](promises-with-rows-and-shelf.md), on five crowded cores. **No write was lost, and no answer was wrong.**

The recorder gained a Go client for the newest promises ("new" below). Its counts are the answers judged in the thirteen sound rounds.

| promise | judged |
|---|---|
| A deletion takes just the ended and replaced runs that match, counts them, refuses a live one, and frees the id, with new keys. None comes back. | 11,067 |
| An erasure hides just the records below its offset, at once and for good. A read of one says `erased`. Offsets go on. | 82,395 |
| A schedule starts one run for each time, none early, also when it is set again. `ScheduledAt` gives that time. In four zones it goes by their clocks. | 2,313 |
| Each watch gets just its own changes, once and in order. After the faults, parked watches and consumers are served within 5 s. | 9,756 |
| A flooded sleeper reads each accepted signal once and in order, and none that was not applied. | 25,400 |

## The rounds

"Shelf" nodes have tiny caches. Without the archive, they were built from 904 on to print a line when they pace signals, as they did in 904, 910 and 913.

| seed | commit | followers' rows | also | faults | verdict |
|---|---|---|---|---|---|
| 901 | `1a6232ab` | always | shelf, power cuts, TypeScript | 35 | held |
| 902 | `1a6232ab` or `ed78ae79` | mixed | shelf, recoveries | 29 | held |
| 903 | `ed78ae79` | mixed | new, shelf, Python | 34 | 20 complaints, all (a) |
| 904 | `ed78ae79` | always | new, shelf, 6,000 sleepers, splits | 45 | held |
| 905 | `ed78ae79` | mixed | new, shelf, power cuts, archive | 29 | held |
| 906 | `ed78ae79` | always | new, shelf, recoveries, TypeScript | 25 | held |
| 907 | `ed78ae79` | mixed | upgrade from `c0b31c01`, power cuts, Python | 37 | held |
| 908 | `65fc590d` | mixed | new, shelf, cold tables, disks' faults, splits | 22 | held |
| 909 | `65fc590d` | auto | new, recoveries, workers without an observer | 26 | held, once (b) was corrected |
| 910 | `65fc590d` | mixed | new, shelf, 3,000 sleepers, disks' faults, Python | 49 | held |
| 911 | `65fc590d` | auto | new, recoveries, TLS | 32 | held |
| 913 | `d01b9ac8` | mixed | new, shelf, 3,000 sleepers, disks' faults, splits, TypeScript | 28 | held |
| 914 | `d01b9ac8` | always | new, shelf, recoveries | 26 | held |
| 915 | `d01b9ac8` | always | new, shelf, TLS, Python | 26 | held |

No round was repeated. The last checker judged all but 903 again: 437,319 requests that succeeded, 43,453 runs, 38 splits, 35 power cuts, 10 recoveries and 13,207 stretches taken.
Round 912 put every disk back, as a control. It broke 35 rules, the new ones among them, but for the schedules', which make up what was lost. All 42 forgeries of 905 were caught.

- (a) The new client was wrong twice. A run that was to stay had the tag of a later deletion (10 complaints), and a deletion was repeated with another rate, and rightly refused (10).
- (b) After a recovery, the checker took an unobserved step's time of 1 for an old one. It dropped those steps and most runs, and so raised B8 seven times. The same record holds with them.

Nobody else has read those two corrections. **Not tried:** the new promises through TypeScript or Python, or across a recovery or a restore (their client begins after the recoveries);
a change of clocks; which times `OnlyLatest` skips; a group over erased records; checkpoints. A wake-up that comes late during the faults would not show.
The separate checks of an erasure's epoch, of deletions beside cancels, and of a zone's new law held at `c61beffe`.

## A second reader's verdicts

| change | verdict |
|---|---|
| The recorder: "(unreleased)" | As strict. It only reads a version. |
| The recorder: D116 | As strict. The guide promises the 20 s, each row must lead to a call and leave in time, and the old rule follows. The old complaint is a false alarm. |
| The recorder: D51 | The old complaint is a false alarm, and the new rule also demands listings. But it let any run whose code had failed be listed `in_doubt`, which the guide does not. It now needs a failed step, a child or a tried compensation, and all records hold. A first draft asked for the last alone, and wrongly blamed a run of 901. |
| `a1405831` | As strict. The stand-in does what a partition does. |
| `7a92605a` | Stricter. It still excuses any `truncated` of the twin's watch, so a wrong one would pass there. |
| `715817b5` | As strict for format 13: the count was wrong, and the scan is exact. Older formats' pops go unchecked during a sweep. |
| `9b2cc418` | As strict. Workers block only by a panic or a mismatch, and no demand changed. |
| Casablanca in 2025 | As strict. The built-in data has two offsets in 2025, and one in 2027. |
| `TestSchedulesInZones`, `031f6b85`, `d01b9ac8` | No check is lost, and the first gains one. |

The product's changes from `3fb44eae` to `d01b9ac8` were read, and no sequence was found that breaks a promise. They are the bounded listings of watches, the claims of a worker
that is behind, the pacing's settings, the zones' input, and the surveys' open files.
