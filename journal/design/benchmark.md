# How the benchmark measures and audits

`tidewell bench` has to follow 5 million bookings at 80,000 steps a second, on the same cores as the system, while nodes and
workers are killed, and then say whether every answer was right. `workloads/README.md` defines the figures. This entry says
how they are got, and what the audit cannot see. Numbers here come from one 32-core machine that other work kept at a load
of 30 to 260, so they say nothing of Keelson's speed.

## Everything is drawn from the seed, and worked out afterwards

A booking's trucks, shipper, sizes, times and payloads are a function of the seed and its number. So the generator, the
workers and the audit each work out what they need, and the audit compares every byte of every event without storing one.

The parts keep no statistics. Every 10 ms they send the benchmark plain observations: this step of this booking started, or
was acknowledged, at this time. It keeps 112 bytes for each booking, without pointers. Figures are computed after the audit,
when it is known how each booking ended. Histograms in each worker would be cheaper, but a step can be begun by one worker
and finished by another, and a run that is replayed would be counted twice.
Eight or more workers [report less often](warm-workers.md#the-benchmarks-reports), unless the run may kill them.

| figure | from | to |
|---|---|---|
| time to reserve | the booking's due arrival | the first worker that learns the result of `reserve`, also if the truck was full |
| take | the due arrival, so it includes the push | the claim's answer |
| reserve, second leg, announce, give back | the previous step's acknowledgment | its own |
| wait | the acknowledgment of `announce` | that of the commit which opens the wait |
| wake lag | the signal's due time if it won, or else the deadline | the worker that has the wait's result |
| charge | the wait's result | its acknowledgment, less the time that the gateway's ledger shows for the booking |
| gap | a client's work that needs only its home partition: pushes, signals, takes, reserves and waits that are due | the next acknowledgment, to that client, of any work with that home |
| in flight | the take | the last step |

Connecting to the gateway and backing off after a 503 thus count against the charge. With 1.5% of charges failing, the
back-off is inside its p99, which is why the booking's first retry comes after 1 ms and not after the SDK's 100 ms.

A killed worker takes up to 10 ms of observations with it. Those steps are counted as `unobserved_steps`, and are in no rate
and no latency; a run of `smoke.json` had 2. The other choice was to date such a step by the booking's next observation. That
is a true upper bound, but the next one may come after a wait of minutes, and would become the run's worst time to reserve.
A step that was committed and never acknowledged is not lost in this way: the next worker finds it, late, and it counts then.

## A gap belongs to one client

At first a gap ended with any acknowledgment from the partition. So a worker that was cut off showed no gap while the others were served, and neither did
all workers together while pushes were answered. Now each pair of a client and a partition has its own gaps, and the longest counts. Two cases need care:

- A worker that is cut off never gets its answer, because its lease ends and another worker takes the step. So when a reservation is acknowledged to another
  worker than the one that took the job, the first counts as having waited until then. It may have waited longer, which the benchmark cannot see.
- A worker that a fault has killed or paused waits for no partition, so that time is left out. It shows in the latencies.

Acknowledgments are summed up for each 10 ms in which there are any, since a slot for each millisecond of each pair would take gigabytes in a long run.
A gap of 10 ms or more is exact, and a shorter one may be missed.

## Workers are plain

Until `3728205` the benchmark's worker was one that no user has. In Go it held a ballast of 256 MiB, fitted its threads to its load, and called the gateway with
`fasthttp`. In both languages it stored orders and receipts with a hand-written codec. Every booking figure from before that commit is that worker's.
[client-cost.md](client-cost.md) has what the ballast and the threads gained.

It is gone, and not kept behind a flag, because that would mean a second codec in two languages and a second HTTP client, in an example that users copy.
To see what the runtime's settings are worth, use `--worker-command "env GOMAXPROCS=4 GOGC=400 bin/tidewell worker"`.

Two settings stay. The charge backs off from 1 ms to 5 s, which is the application's own policy. And nodes that share a machine get their share of its cores in
`GOMAXPROCS`, which is what `keelson dev` gives a user who runs several on one machine. It stands for the machine or container that each would have in production.

`net/http` sends a request that has an `Idempotency-Key` again by itself, if a connection from its pool is dropped before the answer. So some of the gateway's lost
answers are now retried without a back-off.

## Keeping the harness small

| | tried | measured |
|---|---|---|
| Pacing 16,000 requests a second: lateness p50, p99 (2 runs) | `time.Sleep` | 0.57 ms, 2.0 to 2.3 ms |
| | sleeping in `select(2)` | 0.09 ms, 0.35 to 0.69 ms |
| CPU for one charge, both ends, 200 connections (3 runs) | `net/http` | 120 to 136 µs |
| | **`fasthttp`** | 50 to 51 µs |

The generator now sleeps on a timerfd, which holds no thread meanwhile: see [client-cost.md](client-cost.md).

**The generator and the gateway do not run with Go's defaults**, and the gateway serves with `fasthttp`. Each holds 256 MiB that it never touches, so it collects about once for each
256 MiB of garbage. Each also runs on as few threads as its load needs: one more whenever they are 75% busy, and
at least two. For the gateway that is 60% and one. `GOMAXPROCS` in the environment overrides this. On a crowded machine the generator may not get enough CPU
to look busy, and then falls behind: at a load of 50 to 78, its lag had a p99 of 11 s in `sprint.json`. So look at `generator_lag` before you trust a run.

The generator's first profile had 17% in growing the stacks of new goroutines, and the second 11% in `select`'s locks, which
we put down to every request waiting on one context. Senders now stay for the next request, and each has its own context.
The stacks' share did not fall in the second profile: that run was overloaded, with far more requests open than senders kept.

## The audit

It reads every run, stream and truck from the cluster and the whole ledger from the gateway, and prints a line for each
promise. For 480,000 bookings that took 2.7 s, and 37 s when the cluster still had a backlog at a load of 260. It has
not yet been timed on 5 million. Under a short retention it also reads during the run, [gently](disk-cost.md),
and that load is in the figures.

- **"Full" is not taken on the worker's word.** The audit adds up every reservation that can have been on the truck during the
  step, from arrival to the observed give-back. If the load fits on top of that, there was room.
- **"Started after it was acknowledged" uses a time from before the lease check.** The observer's own clock would blame a
  worker that was frozen between the check and the observer, which no lease can prevent. So the SDK passes that time along.
- **A signal that was acknowledged 100 ms before the deadline must win,** and one sent 100 ms after it must lose.
- **A repeated push must return the first job's id.** Two jobs with one run id would become one run, and hide a double push.

- **Every step must have been reported.** The audit used to allow one in ten to be missing, whatever the reason, so an SDK that kept quiet about its slowest steps would have
  passed. We expected lost answers and lost leases to leave holes, and they do not: the next holder of the run reports the last step of its history. Runs of 44,848 bookings in Go and 22,510 in
  TypeScript, with a killed leader, dropped replies, paused workers, an isolated leader and a power cut, had no step missing. Only a worker that dies with observations unsent loses any.
  So a missing step is excused only if, within a second, it can have ended between a dead worker's last reported observation and its death. The cap of one in ten holds on top of that.
- **A worker reports a CRC-32 of the manifest each time that it begins or resumes a booking**, as the booking's code is given it. Reading each run's input from the cluster
  afterwards would not show what a claim had delivered. In `sprint.json` this check was 0.18% of the workers' CPU. Events were always compared byte by byte.
- **Replicas are compared by the digests in their status**, at one index that none had passed when the audit began. The nodes' logs are searched too, since a replica that its peers
  catch out is rebuilt, and would agree again by the end.
- **`--power-cut` stops the workers before it cuts the power**, or they would do again whatever was lost. By then the cluster has been idle for a moment, so this finds
  what is never synced, or is not recovered. To find an answer that comes just before its sync, use a `power_loss` fault under load.

`audit_test.go` tells 38 lies, and each is caught. `bench_test.go` and `planted_test.go` do real damage to a real cluster: a double reservation, a second charge, a lost
event, a flipped bit in a manifest, a stray row in one replica, and disks that lose synced writes.

### What it cannot see

- What a killed worker did in its last 10 ms, unless it left a trace in the cluster or the ledger.
- A timer that fires early, or a lease that ends early, by less than it takes to tell a client: a few milliseconds.
- A wrong "full" on a truck that was nearly full anyway, with other bookings in flight. The bound is loosest under overload.
- Two errors on one truck that cancel out, or a truck that was overbooked only for a while and that no follower read caught.
- A row that has changed on one replica's disk and is never read. A digest covers what was written, and not what is stored now.
- Whether a write was synced before it was acknowledged, unless the workload cuts the power.
- Anything finer than the difference between the clocks, when parts run on several machines.

## Faults

`kill`, `pause`, `corrupt`, `wipe` and `rewind` act on the `keelson` program from outside. The rest need
`internal/lab/cmd/faultynode`, which is the same node with its file system, sockets and clock wrapped. One such fault in a file puts
every node of the run on that program, which reads what each write replaces, so its figures are worse than they need be.

| fault | what is done |
|---|---|
| `power_loss` | Syncs stop returning, the node runs on for 30 ms, every unsynced write and change of names is undone on the real disk, and the node is killed and loses its witness. Whole writes are dropped; none is torn |
| `isolate` | Bytes to and from all peers vanish, without a reset. Clients still reach the node, which is the harder case |
| `isolate_one_way` | The node still sends to its peers, and hears nothing from them |
| `drop_replies` | Calls arrive and apply, forwarded ones too, and nothing goes back on their connections |
| `slow_disk`, `disk_full` | 250 ms more for each sync; `ENOSPC` for each write and new file |
| `corrupt` | One bit in each log segment and table. A bit in a part that is never read again goes unnoticed, rightly |
| `rewind` | The target is not known 30 s ahead, so each candidate's disk is copied then, which pauses it briefly |
| `stop_gateway` | SIGKILL. The ledger is a file, written before each answer |

A faulty node counts the operations that each fault harmed, and a fault that harmed none fails the run. That check caught the
first `drop_replies`, which did nothing: it looked for the request's path in the connection's first read, and that read was too short.

## What the first runs showed

`smoke.json` passed at the first attempt. `sprint.json` and `scarce.json` did not drain: with plain retries, a busy truck
starved its bookings. One that arrived in the first second of `sprint.json` had not reserved 90 s later. The same file with guarded adds
drained and passed. `scarce.json` passed once contenders took turns on busy keys. `sprint.json` then failed to drain again,
at a load of 140 to 260, with 177,000 bookings unfinished; that run cannot tell the system's share from the machine's.

At `--rate 1000`, `failover.json` passed. `storm.json` first failed, with 18,500 leased jobs not yet consumed at the limit.
The harness's consumer took 2,048 jobs at a time, and acked each twice: once to learn when, and once more inside `Consume`.
With `ErrAcked` to spare the second, and 8,192 at a time, it passed. The machine's load also differed between the two runs.

## Clocks of other machines

On [six machines](../runs/six-machines.md), the audit found timers 0.1 to 0.5 ms early while the clocks were up to 12 ms apart, so no run with faults had figures.
The benchmark now asks every node and part that it has not started for the time, ten times a second. Each answer gives a range for that clock's offset, and the tightest of
each 16 count. The skew is the spread of all those ranges, plus the most that one clock was proved to gain: a leader's log runs on its own clock, and never gives back what it has caught up.

If no answer proves any clock different, the skew is exactly 0. That always holds on one machine, where a range must contain 0. Six comparisons allow for it: a timer, a signal and a leased job
that come early, a step that starts after its result, a job that is popped after its ack, and the bounds on a full truck. Those with 100 ms of slack are unchanged, and the skew may be half of that.

| option, none built | why not |
|---|---|
| A flag with the tolerance | It is a claim, and the run cannot show that it was true. |
| Correct each observation by its machine's offset | The log's time belongs to no one machine, and an offset is known only to a round trip. |
| Measure each log's time against the benchmark's | A log that runs ahead by a bug would excuse itself. |
| Always allow for the ranges' width | One machine would be judged less strictly than before. |

What is left: several leaders in turn could each add a gain, which would be a false alarm and not a false pass. A fault smaller than the skew goes unseen on such machines.

Clones for other machines are written by each node into its own stores. We first had a backup make the replicas flush their patterns, and waited for ever: a backup spares the leader.
A comparison of rows flushes all.
