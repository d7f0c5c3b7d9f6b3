# The manual: where each kind of fact lives

At `3eb67e4f` the docs had about 75,000 words and named 62 commits. A third of the README was known issues in the words of their
authors, "vouch" had no entry in the glossary, and streams, queues and schedules had no guide. The runbooks for disasters stood
between routine tasks.

The aim was 40,000 words in plain sentences, with no true fact lost. Those pull against each other: most pages were dense and not
wordy, so plain sentences often made a paragraph longer. The savings came from giving each kind of reader a place, and from saying
each thing once.

| what | where it went | why |
|---|---|---|
| past benchmarks, verdicts and costs | [runs/](../runs) | A user needs the latest figure once, with its method. |
| the long changelog of format 5 | [changes-to-format-5.md](changes-to-format-5.md) | A user needs what to do, and what behaves differently. |
| the frozen promises, the tests behind each, and how to run the check | [verify/](../../verify/README.md) | They are for whoever checks or changes Keelson. |
| the tables of memory and work budgets | [BUDGETS.md](../../internal/core/BUDGETS.md) | A user can neither set them nor tell them apart. |
| direct links, zones, turns and prefetching | [shortcuts.md](../../sdk/shortcuts.md) | A new SDK works without them. |
| disasters | [recovery.md](../../docs/recovery.md) | An operator in trouble begins with a symptom. |

We did not cut the exceptions to the guarantees, or the rules of the protocol, to reach the number. The manual is therefore over
its aim.

Most figures in the benchmarks were measured before the fixes of format 5, and are marked so. Dropping them would have left no
figure for splits, backups or the TypeScript SDK.

Each new guide opens with commands that a reader can type. `TestCommandsPrintWhatThePagesSay` types them too, so the test of a
guide's program is the guide itself.

## The guides, at format 13

The README, the guides and the pages for newcomers had grown to about 32,100 words, of 82,437 in the manual. Each fix of a bug had added its
case to a guide, so a rule and its tenth exception had the same weight. They now have under 24,000, counted by `wc -w`.

Each paragraph was put to three questions. Does another page, or `go doc`, say it? Then it became a link. Is it one case of a rule? Then the
rule stands for it. Would a reader act differently for knowing it? If not, it is mechanism, and went. Exceptions that can lose data,
repeat an effect or hang a run were kept, or merged with their kin.

| what | where it went |
|---|---|
| the guarantees' exceptions about clocks | [clocks.md](../../docs/guides/clocks.md), as one table |
| those about recoveries, vouches, restores and old disks, which stood under five promises | [lost-writes.md](../../docs/guides/lost-writes.md) |
| those about cancels, pauses and terminates, with the owed compensations from the guide to signals | [stopping.md](../../docs/guides/stopping.md) |
| those about pops and leases | [queues.md](../../docs/guides/queues.md#leases) |
| `finally` during a bug, and what a type can know | [changing-code.md](../../docs/guides/changing-code.md) |
| what old formats and SDKs do | [upgrades.md](../../docs/upgrades.md) |
| the list of what `make verify` leaves out | [that program's page](../../verify/README.md#not-checked), since it is for whoever reads a verdict |
| the latest verdict | nowhere: [runs/](../runs/README.md) had each one already |
| the glossary's words that only one guide uses | nowhere: that guide defines them |

The guarantees fell from 4,171 words to about 1,550, but the three new guides took back 1,400 of those. Moving exceptions makes the rules
readable, and saves little. The saving came from the mechanism: the pacing of probations, of jobs that nobody pops and of blocked runs'
retries, the list of slow searches, and the tables that gave each path to one outcome. Those were the five pauses after lost entries, and the
eight ways to owe a compensation. [The finer rules](finer-rules.md) have them, for a checker that needs each row.

A guide can no longer be read as a full specification. The tests and [the frozen promises](../../verify/promises.md) hold the finer cases.

The recipe for rehearsing a deploy is `ExampleWorker_Replay`, so the tests run it. On three nodes that shared three busy cores, one run of it checked
3,000 sleeping runs in 1.3 s. It passed all with the versioned code, and named just the 2,000 on the old path once that path was removed. A prototype checked 30,700 runs in 2 s, and found
exactly the 29,700 that were on an old path.
