# Narrow wake-ups, crowds and staying parents under test

An independent test of these found no job, run or change that was lost or left waiting. It mended one test and one budget.

## Mended

- **The fuzzer's watch that was not woken after a raise** was the test's fault. Its stand-in for a partition opened the views of the new format, and did not give
  them the twin's watches. A partition does, and also wakes all reads. The stand-in still wakes none, so it demands more. `TestAWatchIsWokenAfterARaise` covers the real one.
- **The watches' listings** could take 8 MiB in each replica, and a whole page more, beside all budgets. They now borrow up to half of the objects' room, and end at the key that does not fit.

## Tried on real processes

Each is one run, on four cores of a crowded machine.

| what | result |
|---|---|
| Watches of prefixes, a key and expiring keys in Go, TypeScript, Python and HTTP, with both releases' SDKs. A rolling upgrade, the raise, two splits, two kills and a pause. | Of 2,465 puts, no watch missed or repeated one. None came 2 s late, but to HTTP polls that had gone to the paused node. |
| The same on nodes of 512 MiB whose followers take rows, with changes of the leaders' zone. Consumers in all of those too, of a plain queue, a limited one and one with order keys, and 60 that were frozen. | Likewise for 1,844 puts. No job of 1,844 waited a second. |
| Parents with long histories in 14 cases: limits that children or grandchildren share, or that are set or lowered later, selects, barriers, cancels, pauses, a worker with room for one run | All ended as with the last release's SDK, and none was slower. |
| Twelve trees of such parents, with splits, a killed node, killed and frozen workers, and a limit that falls | All had the right sum. |
| 100 workers on 24 partitions are frozen, and one is left | No run waited over 4.8 s. |
| They stop, and leave one of the last release. Or they are killed, and leave one with a newer version. | 1.0 s, and 18 ms. |

## Leads

- **One mended worker beside 100 that panic** freed 9 of 100 blocked runs in 52 s, where the last release freed 33. That is the [price](../design/many-partitions.md) of declining visits.
- The watched keys themselves are bounded by the waiting reads, and 1,024 more for each replica. Those last are in no budget.
- Not tried: watches with stale reads, which no SDK offers, and a Python parent under a limit.

## Changed tests

These are the verdicts of a second reader, a model.

- **The audit's skew is as strict as before** wherever the benchmark starts all processes, or no reading proves that a clock differs: all six comparisons are then the old ones.
  Otherwise it allows only what was measured, and fails past 50 ms or without readings. The clock that is read is the node's own and not its log's, so a log that runs ahead does not excuse itself.
  A silence excuses nothing in the audit. But a process that overload stalls for 2 s is listed as one too, and the figures of gaps then count a silent worker as away.
  So compare the silences with the faults that were made.
- **The simulator's check of counts had lost something.** Any count that left the line began its 20 ticks anew, even one whose wait had merely ended. Such a one no longer counts.
- **The fuzzer's later position is sound**, since the reference goes on from its own. That check also excused every error of the twin, and now only `truncated`.
- **The bound of 10% on a trim's reads** belongs to a new test, and is still far from the 100% without the rehearsal. It stands.
