# What grew faster than the cluster

A cluster that doubles its P partitions also doubles its nodes, its W workers and its load. So whatever goes with W × P, or with P × P,
wins in the end. We counted first, and then measured. **The VM** below has 8 EPYC cores and is noisy.

| what | grew as | with 333 partitions and 67 workers | now |
|---|---|---|---|
| renewals, and waiting claims | W × P a second; twice as many | 22,000 a second | 3 P or 8 W, and more only where there is work |
| pings and timers of links between leaders | P × P | 110,000 links, a million pings a second | only while an answer is awaited |
| redials when a leader dies | P for each leader, 20 times a second | 6,600 a second for each | only by those who have a call for it |
| those links themselves | P × P | 332 each way for a leader | the same: they cost memory and a first dial |
| relay batches, and their entries | at worst one for each message | | the same, and bounded by the load |
| a consumer's waiting counts | consumers × P, asked again twice a minute | | the same, and not measured |
| searches of lists: layout, channels, a batch's groups, lanes | P or nodes, for each use | | the same: none reached 0.5% of a profile with 100 partitions |

## Links rest

Each leader soon has a link to every other, and at a light load nearly all are unused. Closing them after a second was not built: most messages would
then pay for three dials, and later for TLS. Relaying through the square root of P hubs would keep batches large, but one partition's outage would hold up others.

So a link on which nothing is awaited *rests* (`transport/rest.go`): no pings and no timers, until the next call. If it breaks meanwhile, its route
ends and does not seek. On the VM, with 40 partitions on 40 nodes, 2 workers and 100 bookings a second, a step cost the nodes 9.7, 9.5 and 9.0 ms at
`3e43bb7`, and 8.2, 8.1 and 7.8 at `b2c9de7`. That is 0.4 ms a second or more for a link, and would have been over 40 cores with 333 partitions.

The price: if a leader has frozen or lost power, the first call on a resting link finds that out by itself, in a second or two, and then counts as resent.

## Workers tour the partitions

Options, of which only the last was built:

- **A lease only while there is work**, and a waiting read everywhere else. That is still W × P requests, on links that cannot rest.
- **A roster of workers, and hashing.** The roster needs a home, whose outage stops all recovery. And a busy partition would get no more workers than a quiet one.
- **A tour** (`worker/chooser.go`). Each second a worker joins one more partition. A lease that holds no run, and claimed fewer than 16 in its last second, is
  renewed as *spare*. The partition ends it if it has three newer leases with the same sources. A worker keeps any 8, so a cluster of up to 8 partitions works as before.

Nobody keeps a list. A quiet partition has its last three visitors, and a busy one keeps all who come, so further renewals are paid for by work.

**No ready run is left.** Only a fault takes a partition below three workers. Whoever then joins one that is short-handed offers itself to all, and only those
that are short-handed accept. A dead worker served about 3 P / W partitions and W workers visit each second, so on paper that comes a third of a second after
its leases expire, at any size. Meanwhile the other two claim its runs. A lone worker ends up with everything in the same way. On the VM, with 100 partitions and one of 4 workers
killed at 200 bookings a second, the slowest reservation took 2.9 s, and the audit passed.

**Fencing is as it was.** A spare lease is the one kind that the partition ends before its worker knows. So the log judges it, and only if the lease holds no
run: a claim may have crossed the renewal. The simulator's workers call leases spare at random, but 500 seeds did *not* catch the removal of that check, since the
old holder nearly always hears first. `TestSpareLeaseEndsOnlyBehindAFullCrewAndWithoutRuns` does.

**The price.** A new worker gains one partition a second, and one that turns busy gains W / P workers a second. With few workers on hundreds of partitions,
evening out takes minutes. And at full load every lease is worth keeping, so all workers are everywhere, as before.

**Renewals came in bursts.** Leases that were opened together were renewed together, a hundred entries at one instant. Now each partition has its own moment in
the second, which its workers share. On the VM, with 100 partitions on 15 nodes, 3 workers and 50 bookings a second, time to reserve had a p99 of
52, 47 and 31 ms without that, and 12.5, 10.1 and 8.4 with it. The nodes' CPU for a step was 13.7, 14.2 and 12.3 ms against 15.5, 13.9 and 12.4, and the workers' rose by about a quarter.

## Results

[benchmarks.md](../runs/benchmarks-to-format-5.md#many-partitions) has the plots. With the load, the nodes and the workers all in proportion, a step now costs about the same from 5 partitions to 333,
and the p99 stays level until the machine is full. An overload of 20 partitions and 8 workers also ran the payment gateway out of files, so that now bounds its connections.

## What is left

- **A fixed load over more partitions costs more**, up to ten times, since each command comes to have an entry of its own. That is bounded, and not cured: use
  as few partitions as the load needs. One log write for all of a node's groups would be the cure.
- **A worker kept groups from [resting](idle-groups.md).** With 8 workers and almost no bookings, 40 partitions on 120 nodes took 2.1 cores of the VM.
  Since then, [idle leases doze](idle-workers.md).

## Wrong guesses

We expected renewals to show as CPU. On 15 nodes, where links are few, sharing out and resting together saved only a tenth (10.0, 10.4 and 10.0 ms a step against 9.4, 9.1 and 8.9,
with 100 partitions and 20 workers on the VM), since a burst of renewals shares its wake-ups. They showed in the p99: 250, 283 and 229 ms against 38, 24 and 27.
We also expected the searches of lists to matter.

## A thousand workers

On 150 partitions, 1,000 idle workers took three of four cores, and 500 runs a second then collapsed the cluster. Each visit opened a lease that lived until its next renewal.

**What was built.** A leader at which eight leases of a crew have claims parked declines a visit without an entry. It lets one in each second, or each 30 s if eight hold no run.
A worker that is declined keeps two partitions in place of eight, and leaves out one visit. It also begins with two, since those who start together are not yet seen as a crowd.
Renewals count for nothing when a client chooses its direct links.

| option | |
|---|---|
| A tour of 30 s | A prototype's figures: 1.2 cores when idle, and a p50 of 111 ms. But after most workers have vanished, the rest take up to 30 s to learn of it. |
| That, and the leader ends the survivors' claims when its crew shrinks | Not built. A new leader remembers no crew. |
| Two partitions for every worker | It was worse in the prototype, which still logged each visit. And a small crew would meet a burst with three workers for each partition. |
| Decline only while the crowd holds no run | Built first. Under overload nobody is idle, so all visitors would be let in just when that hurts most. |

**Each change.** `stress work --nodes 6 --partitions 150 --clients 1000`, on three cores of a crowded machine that also ran the workers. One run each, within the first minute or so.
Each row adds to the last. With one worker the nodes take 0.53 cores.

| | the nodes' cores | connections to a node | entries a second, of one node |
|---|---|---|---|
| before | all that there were; no result in 150 s | | |
| visits declined | 2.1 | 694 | 84 |
| renewals open no links | 1.62 | 169 | 80 |
| two partitions for a declined worker | 1.27 | 173 | 48 |
| and for its first second | 1.12 | 165 | |
| one visit a second for a busy crowd | 1.29, from the 25th second | | |
| a visit left out | 1.29 with 2.5% stolen; in another run 0.73 to 1.37 from the 15th second, and 0.70 to 0.83 after a minute | 165 | 6, after a minute |

The noise is as large as the last three steps, so what they gain is not shown. We had expected the first to be enough. But the tour's prompt answers had given
each idle worker a link to nearly every node, and their pings were half of all packets.

**Under load**, 500 runs a second need more than those three cores, and collapsed there: a p50 of 9 s, with 49 of 2,000 failed. At half the size, with 500 workers, 75 partitions and 250 runs a second,
before a visit was left out:

| | idle: cores, commands a second | p50, p99, ms | while all workers restart | afterwards |
|---|---|---|---|---|
| before | 2.29, 2,277 | no result in 35 s | | |
| after | 0.65, 175 | 3.9, 14, on 1.6 cores | 8.6, 1,569; none failed | 5.2, 45 |

A run costs about 4 ms of the nodes' CPU there, since each of its three commands has an entry of its own.

**The price.** After a crowd has vanished, a survivor's next visit may be 2 s away, where it was 1. A busy partition with a crowd gains one worker a second for as long as eight have room for more runs.
A few workers with mended code, among a thousand without, reach blocked runs more slowly.
