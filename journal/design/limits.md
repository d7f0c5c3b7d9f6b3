# Limits across partitions

[Fair turns](ready-work.md) keep one tenant from starving another, but they do not protect a gateway that takes 50 calls a second. That needs a bound. A queue, a workflow
and a key each have work in every partition, partitions split, and users' most common limit is probably 1.

## Options

Only the last was built. The others fail on what they can promise, which no measurement would change.

- **A share for each partition**, by its slots. No messages, but a limit of 1 cannot be shared, and a tenant whose work has one route gets a fifth of its
  limit in five partitions. A split would also leave one half above its new share.
- **Put a key's work in one partition.** Exact for keys, and useless for a whole queue. Tidewell's bookings already live with their trucks.
- **Partitions borrow blocks of a limit from its home.** Few messages under steady load. But blocks lie idle while others wait unless they are
  called back, both halves of a split would inherit one, and turns among keys would hold only within a partition. At a limit of 1 it becomes the next design.
- **A permit for each job or run, from one gate.** The gate is a row and a `ready.Line` in the slot that its scope hashes to. Work asks through the relay,
  which already delivers once and in order through failovers and splits, so there is no code for either. Nothing is set aside, and turns hold across the cluster. The price
  is three messages for a job, or four under a rate.

A key's limit and the one for all keys are two gates, passed in that order. One gate for both would have saved two commits. But it would need a second
index of the keys that have room, and would put all 30,000 keys' counting in one partition.

**Where the rules live.** Every partition must know them, so that work without a limit asks nobody. The layout reaches them all, but it also goes to every
client of every namespace, and overrides can be many. So a change passes from slot 0 through each partition to the next. That gives one order, and the last partition's having it proves that all
do. It takes a commit for each partition, and has not been timed on many.

**What a workflow's concurrency counts.** Runs that have begun and not ended. Counting those that a worker holds would fit workers better, but whether a waiting run
stays in a worker is our own business, and "one at a time for each shipper" would then not be true.

## Why the rate holds

A plain bucket at the gate bounds grants, and not hand-outs: after ten minutes without workers, ten minutes of jobs would go at once. So a grant
only sets a token aside, and the bucket begins to make up for it when the gate hears that it was used.

Take the hand-outs from *a* to *b*, and the last of them to be granted. At that moment, which is no later than *b*, each of the others is either set aside or was
reported after *a*. The bucket had at most the burst at *a*, and has gained at most rate × (*b* − *a*). That is the bound, by the gate's steady clock alone.

## What we got wrong at first

- **Permits outlived their rule.** Lifting a limit grants its whole line. Setting it again would then have let all of that through. A permit now has a version, and work whose
  permit is older than its rule asks again as it comes to the front. That is also how a new limit reaches a backlog, with no scan.
- **A recovered partition may have lost an ask or a return**, and a limit of 1 would have stayed shut for good. Open asks now have rows, and are repeated.
- **The simulator's load was above its own limits.** In seed 35, runs were still ending steadily when the two minutes for recovery were over. Users now pause while 80 jobs and runs have yet to begin.
- **Draining one partition after another cannot work** under a limit, since the next one's ready jobs may have all the permits. The simulator now pops from all at once, as the SDK does.
  The same was true of a user who pops only some routes, until [idle permits were recalled](../bugs/K13-idle-permits.md).

## Measured

`internal/lab/cmd/burst`, 2027-01-05, on a virtual machine of 8 EPYC cores with three nodes, three partitions and the clients. One shipper pushes 100,000 jobs of 20 ms, and 29,999 others
500 a second together. A wait is from when the push was due until a handler has the job. *Faults* kill each partition's leader in turn and split each partition. No job was lost or handled twice.

| 120 workers | the others' p99 | the burst took, s |
|---|---|---|
| no keys | 21.3, 22.6, 21.6 s | 23.7, 24.8, 23.8 |
| keys | 60, 164, 59 ms | 25.3, 28.2, 24.1 |
| keys, with faults | 279 ms | 28.4 |
| as runs: no keys; keys | 23.2 s; 19 ms | 25.1; 27.5 |

| 1,000 workers, and a limit | allowed | the most that handlers saw | on average | the others' p99, ms |
|---|---|---|---|---|
| 100 at once | 100 | 100 | 3,523/s | 53 |
| and 80 for each key, with faults | 100; 80 | 100; 80 | 2,863/s | 63 |
| 2,000/s for each key, and 3,000/s in all | 2,201 in a second | 2,153 | 2,001/s | 45 |
| the same, with faults | 2,201 | 2,126 | 2,002/s | 42 |
| runs: 100 at once and 3,000/s, with faults | 100; 3,301 | 100; 3,285 | 2,931/s | 46 |
| 1 at once, with faults (120 workers, 3,000 jobs of 1 ms) | 1 | 1 | 222/s | 19 |

Each of those is one run. 100 places of 20 ms could do 5,000 a second, so the trips to and from the gate left them 70% full.

With jobs that take no time, two runs each:

| | jobs a second | the nodes' CPU for each, µs |
|---|---|---|
| no limit | 49,600, 41,000 | 68, 81 |
| a concurrency that is never reached | 33,600, 29,000 | 132, 148 |
| such a rate | 31,000, 26,300 | 146, 168 |

## A second look

Somebody who had not written it read it all, and added dead workers, dead letters, cancels and continuing as new to the views' random test. That found no limit passed and no
permit lost. Reading found [one way for a gate to stay shut](../bugs/bugs.md#a-limit-that-was-set-again-after-a-recovery-could-stay-shut). `burst` was run again on the same kind of machine, once for each row but the last:

| flags | the others' p99 | the most at once; in a second |
|---|---|---|
| none; `-fair=false`; `-faults` | 44 ms; 20.3 s; 117 ms | |
| `-workers 1000 -concurrency 100 -key-concurrency 80 -faults` | 40 ms | 100, and 80 of the burst |
| `-workers 1000 -runs -concurrency 100 -rate 3000 -faults` | 45 ms | 100; 3,289 |
| `-late -concurrency 100 -work 5ms` | 842 and 1,040 ms | |

**The last row is a weakness that we left.** A limit that is set on a backlog gives its places to the first jobs that ask. Those then stand behind the rest of their key's backlog, and
nobody gets a place until all of that has been held back too. A second turn for work that has its permits would cure it, but would give a key two turns, and break its order, once the limit is lifted.
