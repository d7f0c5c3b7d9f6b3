# Schedules in zones under test

The finder of all these is an independent test of [schedules in zones](../design/schedules-in-zones.md), on real processes.

| what happened | cause | what is done |
|---|---|---|
| **Schedules in Vancouver, Edmonton, Winnipeg, Havana and Casablanca ran an hour off.** A checker with Python's zones found 2,308 wrong ids. | The data was Go's, 2025c, though that Go was of a late patch. The IANA was at 2026f, and 15 names differ in the coming year. Every test took its truth from the same file, or from zones whose laws had not changed. | It is generated from the package `tzdata` for each release, and never from an older one. The archive's comment is its version. |
| In TypeScript, `onlyLatest: "false"` dropped missed times. | Any text counted as true. | It is refused, as in Python. |
| `--zone "$UNSET"` put a schedule in UTC. | An empty flag counted as none. | It is refused, as in TypeScript and Python. |
| The guide said that a fork has no scheduled time, which left no way to repair a night by one. It also said that the same expression keeps the next time, in whatever zone. | | It gives the id that keeps the time, and says what another zone does. |

## What held

Three nodes kept 510 schedules in five zones. Their program was built with an overlay that adds a constant to Go's clock. They lived through
Chicago's skipped hour, an outage of eight months, both ends of the repeated hour, and a restore. In 29 rounds, timed to meet the whole minutes, nodes were
killed and frozen, workers of all three SDKs were frozen and killed, and runs were canceled. Two partitions were split, a fifth of the runs continued as new,
and the workers set schedules again 58,000 times. The checker walks through every minute with Python's zones.

| | runs wanted | missing, extra, started or booked twice, or with a wrong time | canceled |
|---|---|---|---|
| before the restore | 7,506 | 0 | 337 |
| after it | 7,525 | 0 | 336 |

That was the second run, after the new data. Its checker had 2026f in place of 2026c. It also resumed the runs that the restore had paused after
a continue-as-new, as the manual says to. The first had left that out, and was stopped while it waited for them.

- Nodes of `c0b31c01`, a mixed cluster and format 12 refuse both options. Schedules from before take them after the raise, and after a restore of a backup of format 12.
- The command line of `c0b31c01` lists a zoned schedule, and puts it back in UTC by setting it. The guide says so.
- The three SDKs agree on the times of 12 odd names and 10 odd ids.
- After a restore, each interface refused an erasure with the old epoch, with the offset and the epoch to use. Those then served in each SDK.
- Runs that were canceled while their worker was frozen refused a deletion, and were all deleted after the thaw, in each SDK.

## Leads

- A law can change between two releases, and an operator cannot give the nodes newer data. A schedule also keeps its offsets until it is set again,
  and nothing says that they differ from the leader's, or which version a node has.
- Nothing fails if a release is built without fresh data.
- The console shows a next time by the browser's data, so it can differ from the expression's if either side is out of date.
- Python takes `None` for an erasure's epoch as 0, which TypeScript refuses. That cannot erase more.

## Changed tests

A second reader, a model, has read the diffs of the commits that brought zones. `restartTwin` was moved unchanged, and the rest only add. No check was lost.

This test changed two. The walk through Casablanca's year takes 2025, since its clocks no longer change in 2027. `TestSchedulesInZones` has gained frozen workers and cancels.
