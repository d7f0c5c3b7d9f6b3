# What backups, limits, the console and floods cost, up to the release of format 5

These runs stood in the pages of the manual.

## Backups

Three nodes with two partitions, at 3,200 of [Tidewell's](../../docs/concepts.md#tidewell) bookings a second and with 418,000 in flight. The nodes, the load and the command
all shared one virtual machine of 8 cores, so no network was involved.

| | |
|---|---|
| a backup's size | that of one replica of each partition: 608 to 1,048 MiB, as runs and records piled up |
| the leaders' answers to the pause | 0.1 to 1.5 ms; 6 to 10 ms for 300 idle partitions on 30 nodes |
| taking it | 10 to 18 s, most of which `--rate` sets, and about 15 CPU-seconds of the command's for a GiB |
| a second's p99 time to reserve | at the median 20.6 ms during backups, and 14.7 ms between them |
| the same, with the command at idle priority and writing to memory | 18.8 ms during, and 16.6 ms between |
| verifying 1,048 MiB that were in the page cache | 0.5 s |
| restoring them to three nodes, until all replicas serve | 3.2, 3.5 and 4.2 s |

## Fair shares and limits

The figures are from `go run ./internal/lab/cmd/burst`, which starts a cluster of its own.

A limit that applies adds two commits before work is ready. A limit on all work together is counted in one partition,
while the counts for keys are spread over all partitions. With three nodes and the clients on 8 cores, one such limit passed 26,000 to 43,000 jobs a second, where 41,000 to 62,000
went without it, and it nearly doubled the nodes' CPU for a job (`-workers 1000 -work 0`, with and without `-concurrency 1000000`). Room under a limit is free again about 3 ms after its work ends, so a concurrency of 1 means at most a few hundred jobs a second.

Without flags, it shows what fair shares do. One shipper pushes 100,000 jobs of 20 ms at 120 workers, while 29,999 others push 500 a second between them:

| | the others' wait: p50 | p99 |
|---|---|---|
| without keys (`-fair=false`), four runs | 11 to 13 s | 20 to 23 s |
| with keys, four runs | 8 to 12 ms | 44 to 164 ms |
| with keys, while each partition's leader is killed and each is split (`-faults`), two runs | 10 and 15 ms | 117 and 279 ms |

[The journal](../design/limits.md) has the same under limits, and the cost of a key.

## The console

[Tidewell's](../../docs/concepts.md#tidewell) bookings filled a cluster of three nodes and five partitions, until 2 million runs were in flight and 2.3 to 2.5 million kept.
The nodes, the load and headless Chromium shared one virtual machine of 8 EPYC cores. Each time runs from opening the address, scripts and all,
until the answer is on the page. It is the median of three, with the worst in brackets.

| seconds | idle | at 3,200 bookings a second |
|---|---|---|
| the counts, and the newest runs | 0.12 (0.16) | 0.32 (0.37) |
| a run, with its timeline | 0.10 (0.10) | 0.24 (0.28) |
| any page of queues, streams or keys | 0.09 to 0.13 (0.13) | 0.20 to 0.31 (0.34) |
| the cluster | 0.11 (0.12) | 0.25 (0.27) |
| runs by state | 0.09 to 0.11 (0.12) | 0.20 to 0.28 (0.37) |
| a run by its whole id | 0.10 (0.11) | 0.24 (0.29) |
| a run by part of its id, halfway back | 0.36 (0.36) | 1.2 (1.4) |
| part of an id that no run has | 0.35 (0.35) | 1.6 (1.7) |

A search by part of an id passes every run that is kept, so its time grows with those. A long one shows how far back it has come,
and after 15 s asks before it goes on. *Created* narrows it. The slowest search that we found is for a few old runs that wait among many that have ended.
With one in 5,000 waiting, of 2 million and under load, the first showed after 1.0 s (1.3), and 50 after 2.8 s (2.9). [The journal](../design/console.md) says how runs are found.

### What it costs the bookings

This is the p99 of their time to reserve, in milliseconds, at 3,200 a second. The browser's own CPU is part of it, and the machine was noisy.

| meanwhile | separate benchmarks of 16 s, beside 2.5 million runs in another namespace | stretches of 10 s in one benchmark that had kept 2 million runs; the median second of each |
|---|---|---|
| no console | 31, 16, 21 | 17, 21, 21, 11 |
| five tabs: runs, a run, queues, a live tail and the cluster | 18, 16, 14 | 18, 29, 22, 15 |
| one search through all runs after another | 27, 31, 45 | 32, 39, 19, 31 |

Five open pages cost between nothing and 8 ms. **A search through all runs can double or treble the p99 while it lasts.**

## Floods

Under each of the first 19 kinds of bad client in `internal/lab/cmd/flood`, for 14 s against one
partition on four cores, a node's resident memory grew by at most 774 MiB, and a well-behaved client's requests were all answered. Its p99 was 4.7 s under `records`, and under 0.8 s otherwise.
[client-memory.md](../design/client-memory.md) has the numbers, and [L25](../bugs/L25-write-buffers-of-many-partitions.md) those for 128 partitions, where a flood of 13 minutes grew a node by 1,321 MiB.

## The costliest entries

These are the costliest entries that we know how to make. The times are the longest entry's, in three runs of the views alone, on a machine with five times as much work as cores.

| case | work of one entry | time |
|---|---|---|
| Many forks at once of a run of 7 MiB | 28 MiB | 33 to 73 ms |
| A cancel of a tree of 16,513 runs, 128 wide | 16 MiB | 59 to 93 ms |
| A run with a result of 1 MiB ends, and 64 runs wait for it | 18 MiB | 26 ms, in one run |
| A cancel of a chain of 20,000 runs. One of 2,000,000 takes no more work in any entry. | 4 MiB | 30 to 33 ms |
| 200 steps of a run lose a conflict on a value of 1 MiB | 16 MiB | 46 to 70 ms |

On three nodes, eight runs of 200 branches that read one often rewritten key of 1 MB took no node above 839 MiB of resident memory. On one node, 400 forks at once of a run of
8 MB took it to 856 MiB. [The journal](../design/entry-budget.md) has more, and says what the budget does not cover.
