# Overload and silent leaders, under an independent test

An independent test of overload found two faults of speed, and no wrong answer. It had four cores of a machine with a load of 50 to 140, and lost 4 to 50% of them
to the host. Each figure is of one run, so trust the counts, and take the times as upper bounds.

## Mended

**The window slowed a leader that only waited for its disks.** Three nodes led one partition, 7,500 steps a second were offered, and every sync took 100 ms longer.
The leader did 1,100 to 6,000 a second, while its loop was mostly idle. A delay alone does not tell slow disks from a lack of cores.
So the window also needs a loop that is in a turn, or waits for a core, for half of its time, or a node that uses 80% of its cores (`hosting/occupancy.go`).
It then did 6,500 to 8,800 a second, and fell back to 3,000 in the seconds in which, we believe, others took the cores.

- In a real overload on one core, the loop was over half occupied in 96% of the periods in which claims were held.
- By arithmetic, each of twelve leaders on full cores may be only a third occupied. That is why the cores count too. It was not measured at full size.
- The latch that decides on rows would have kept the window on for minutes after a burst, so this takes the last reading alone.

**Relay batches waited on a silent node's shared link** until that was given up, 0.4 s after its groups had new leaders. They now go by the gateway from the same report,
until the link brings a frame again. This was found by reading, and is tested in virtual time, as is the report itself.

## Where the time of a silent leader goes

A build that logged each hang-up, election and new link met six pauses and isolations of 3 s, at 600 bookings a second.

| what | when, after the fault |
|---|---|
| Busy links give up: followers, gateways and clients | about 370 ms |
| The new leader has applied its first entry, and gateways have links to it | 10 to 70 ms later; once 170, with a quarter of the cores stolen |
| The same with 80 ms between zones | 330 to 390 ms later, for gaps of 760 to 940 |
| An isolated leader sends its clients away | at once; in one of three, 220 ms later, since only one follower's link had a promise |
| **A client that the node answers under 25 times a second** | 600 to 800 ms; under 5 times, up to 1.8 s, or 1.25 s with a call under way |

**The last row is not mended**, and is the likely cause of the long gaps. A worker that is far from a leader gets few runs from it, and so no promise, however busy the node is.
The cure that we would try is to count for the whole node: one that answers many messages for each of its clients promises quick pings to them all.
It would also shorten the patience of idle clients on poor links, so it needs measuring first.

## What held

| test | result |
|---|---|
| 15 real pauses of 300 to 348 ms of a busy leader on shared links; 10 more with a node of `c0b31c01` in the group; 3 with 80 ms between zones | no election |
| Pauses of 1.5 s, under adds from both releases' Go and TypeScript SDKs and from Python | Every answer was right. TypeScript waited 430 to 560 ms, and its last release 740 to 780. Python waits for its own node, up to 2 s. |
| 20,000 runs of a hog, beside 1,500 calls that hang, 1,500 steps that wait for a dead partition, and a limit of 5 | Each step applied once, every value was intact, and the limit held. Small tenants in the same namespace and in another were served throughout. No lead was lost. |
| Six floods of a node of 512 MiB | at most 418 MiB |
| `wave`, `brownout`, `hot` and `zones`, at 800 bookings a second | The audits pass. No turn ran out in `hot`, and 180 to 1,000 did in the others, whose nodes were starved. |
| Four recorded rounds of faults, after both fixes: Go's workers, TypeScript's, Python's, and an upgrade from `c0b31c01` | No lost or wrong answer. The checker knows only format 12, and no round passed it. It complained of three compensations that the guide says are listed as owed, and of rows for calls that linger for 20 s. In the upgrade those were printed 6 s after that time, from a backup whose moment was not recorded. |
| The race detector on the transport, the driver, the worker, the headroom, the mesh, hosting and the window's tests; four tight seeds | They pass. One test of the collector measures the process's memory, and passes only without the detector. |

## The changed tests

A second reader, a model, read their diffs. None is weaker. The collector's older tests run at the least memory, where the share is nothing, and the share has its own.
The test of allocations leaves out the headroom's blocks, which are not garbage, and keeps its limits.

## Leads

- Thousands of turns run out in a burst. A turn that is lent with a claim lasts 250 ms, and a worker that is behind may need longer.
- At full size a burst's backlog ends in a trickle. The window is probably not the cause: in two small pairs with a hot truck, the backlog was gone after 21 and 16 s with it, and after 24 and 22 s without, with a longer trickle. We suspect the hottest key.
- Priorities under overload, and a worker's headroom within a real container's limit, were not tried.
