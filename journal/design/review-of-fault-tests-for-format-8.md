# A review of the fault tests that no other review covers

The reader wrote none of these changes. Each changed test function of the storage, replica, partition, node, driver and lab packages was compared with `3eb67e4f`.
The conformance suite and the fuzzer were compared with `2930798a`. The verdicts come from reading, unless they say otherwise. R is the second recorder.

## Strictness that was lost, and is back

| change | what was lost | the repair |
|---|---|---|
| A lost answer no longer ends a thin link that has a worker. | In the lossy stories, Python's client shared its worker's link. From the first `work` on, the node made the retries that the SDK was to show. | That worker has a process apart. The stories passed ten times on one core. Only `own work` is still spared. |
| `verify` has 19 usual faults of nodes, in place of 14. | Each older one came up less often. | A run lasts 165 s, in place of 120. |

## Looser in some way, and accepted

| change | verdict |
|---|---|
| A seed ends at 40 million events, or at a minute of CPU and 100 µs for each event. It had five minutes. | Stricter up to 2.4 million events, and about equal for a storm. A longer seed may now be slower. Every limit in virtual time is unchanged. |
| Seven simulated seeds in eight keep a small store's tables in shared files. | That is what a node does at this size, and no seed had it. But a file for each table now gets an eighth of the seeds, and no scenario. |
| The trial of an upgrade uses a real old build. | Every demand is kept, and one is new. Replicas that switched at different entries now differ only where the formats do. |
| The conformance suite runs 24 cases of a test at a time. | Each has the same faults, limits and demands, and less load beside it. |
| A read over a link that stalls gets back the time by which its subject was late. | The same 20 and 30 s on a quiet machine, and more on a starved one. An SDK that blocked its own loop would be excused too. |
| The fuzzer has lost its oracle. | `3eb67e4f` had none. The twin replica remains. |

## As strict, or stricter

| change | verdict |
|---|---|
| The judgments of `verify` | Only additions. Read errors now also reach a node's log. |
| R | Every excuse is one that [an earlier review](../runs/verification-of-format-6.md) has judged. Since then it has only gained demands and faults. |
| Chaos | No judgment has changed, and no seed's own shape. |
| The simulator's `step.go` | It keeps the lease check before each attempt and the demand that a former holder is fenced. Every event is still seen, an unexpected action fails, and the seeds must reach the same cases and more. |
| The simulator's other workloads | Only additions. A lease that a claim renews makes the worker bolder, and so the check harder. |
| The simulator's own disk | A crash keeps all or nothing of what is unsynced, as before. A test holds it to Pebble's. |
| The bound on messages in `override_test.go` | Stricter, at three million and at one. It can only fail a seed. |
| The mutants | None is gone, and four are new. Those with other text plant the same bugs. A hunt still has seeds 1 to 500, and the seed must pass without the bug. `tight.go` keeps every value, and adds more. |
| Dropped receipts on a node's link | A batch again applies without its sender knowing, and arrives twice. The sender hears a refusal, so only cuts and kills show a link that breaks. |
| `6ca50d93` and `d995a403` | Each only adds a test. The first fails with its fix taken out, and a learner still cannot join without knowing the leader's format. The second was only read. |
| `TestDamageToTheSharedLogTouchesAllThatUseItAndNoOther`, and D170 | The same demands, on a record that both groups need. The case that it left has a test of its own. A salvaged log is still held to its witness, by term and index. |
| `TestAWorkerCountsOnNoMoreThanAClaimHasGiven` | The same half second below a shorter lease. Its upper bound, which is about safety, is tighter. |
| The TypeScript tests of waiting rooms, `TestCostlyReadsAreSpreadOverTurnsOfTheLoop` | They make the same crowd in another way, since equal reads are now shared. |
| The other tests of nodes and replicas | New arguments and moved helpers. |

## The reader's own changes, and later ones

Another reader compared these with `2d1c23e6`, and R with its three patches, by reading alone.

| change | verdict |
|---|---|
| Python's workers have a process apart in the lossy stories. | Stricter. Besides `own work`, a story's requests to its other client still share a worker's link, and are spared as before. |
| A run of `verify` lasts 165 s. | As strict: 120 s times 19/14 is 163 s. Runs that name their length are unchanged. |
| R gives a founding two minutes, in place of 10 s. | Looser only before any load or fault. No judgment has changed. |
| R finds the log's records by format 9, and asks the program which format to raise to. | As strict. With a wrong number for the records, no damage reaches the log and the round still passes, so read its note "most groups in the log". |
| A conformance case closes its clients, and a failed deploy shows its run. | As strict, since both follow the last demand. Other cases have less idle load beside them. |
| `TestThePythonGuidesProgram` drops asyncio's line about a slow callback. | Looser: it no longer notices an SDK that blocks the loop for 100 ms. It has no faults, and any other output still fails it. |
| The tests of the step machine, and the simulator's `step.go`, check visits. | Only additions. Seven times in ten, a simulated attempt still goes unchecked. |
| The heavy seeds have lost their 30 minutes of CPU. | As strict, since 30 minutes by the clock remain. |
| The tests of replicas, of thin links and of retired tables, and the fuzzer's `tame.go` | Other types, arguments and the format's number, with the same demands. |

## Gaps

- Most tests of package `replica` found their group in format 5, so they test what they did, and not the newest format. We ran all once in format 8.
  Only the tests of a raise failed, and `TestDamagedStateIsNeverOffered`, whose rule format 8 replaces with that of `TestADamagedFileIsNeverSent`.
- `TestARestartOfAPythonWorkersNodeIsNoCrashForItsRuns`, which is new, passes if one restart in four keeps its lease.

A reader who did not write the change to the lossy proxy accepts it. Every command still loses its first reply, and no limit has changed. A reply that was dropped behind another now counts as that first loss.
