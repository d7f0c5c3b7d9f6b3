# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Each says what it was measured on. Most of those machines were busy, so trust the ratios.

**The log**
[consensus](consensus.md) ·
[the log's files](log-files.md) ·
[snapshots](snapshots.md) ·
[getting over a fault](recovery.md) ·
[log time](log-time.md) ·
[idle groups](idle-groups.md) ·
[old and empty disks](old-disks.md), with the proof ·
[a majority that is gone](lost-majority.md) ·
[formats](formats.md) ·
[moves](moves.md) ·
[splits](splits.md)

**The cluster**
[joining, leaving and restarting](joining.md) ·
[how a layout spreads](layouts.md) ·
[placement](placement.md) ·
[backups](backups.md) ·
[following our own instructions](deploying.md) ·
[metrics, readiness and logs](monitoring.md) ·
[the console, and finding a run](console.md) ·
[many partitions](many-partitions.md) ·
[idle workers](idle-workers.md) ·
[10,000 nodes](ten-thousand-nodes.md), on paper

**The views**
[their storage](view-storage.md) ·
[duplicate detection](duplicate-detection.md) ·
[ready work](ready-work.md) ·
[limits across partitions](limits.md)

**Clients**
[the wire protocol](wire-protocol.md) ·
[finding the leader](gateway.md) ·
[calls and errors](client-api.md) ·
[the TypeScript SDK](typescript.md) ·
[one queue over many partitions](pops-across-partitions.md) ·
[tokens](tokens.md) ·
[TLS and trust](trust.md)

**Workflows**
[how a run is stored](workflow-journaling.md) ·
[steps across partitions](steps-across-partitions.md) ·
[fencing](fencing.md) ·
[timers](timers.md) ·
[the worker](worker.md) ·
[traces](traces.md)

**Checking**
[every bug, and how it was found](bugs.md) ·
[chaos](chaos.md) ·
[the simulator](simulator.md) ·
[tests on separate machines](field-tests.md)

**Speed**
[the benchmark](benchmark.md) ·
[the baseline](baseline.md) ·
[earlier figures](earlier-figures.md) ·
[batching](batching.md) ·
[the commit cycle](commit-cycle.md) ·
[busy keys](busy-keys.md) ·
[backlogs and overload](backlogs.md) ·
[the cost of applying](apply-cost.md) ·
[the cost of the disk](disk-cost.md) ·
[rows in memory](rows-in-memory.md) ·
[heavy reads, and the hour's p99](heavy-reads.md) ·
[the cost of clients](client-cost.md) ·
[short waits](short-waits.md) ·
[fewer commands for a booking](commands-per-booking.md)
