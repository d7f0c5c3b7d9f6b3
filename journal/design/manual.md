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
