# Field tests: separate machines, real faults

Everything here ran on virtual machines (AMD EPYC, 4 GiB a core) on 2027-01-04, while the code was changing, so compare only within a
table. Their network is a tunnel that costs CPU, with a round trip of 0.7 ms. Their speeds differ by up to a factor of two, and an fsync
takes under a millisecond. Power loss drops unsynced writes. What we fixed is in [bugs.md](../bugs/bugs.md).

## 150 GB through one partition

Three nodes of 8 cores, and the load on another machine. Records are random bytes, and callers read their streams back as they go.

    keelson bench stream --size 16384 --callers 256 --keep-bytes 1000000000 --requests 9200000 --duration 40m
    keelson bench stream --size 16384 --callers 4 --rate 50 --duration 19m     # "the slow stream", which keeps everything

| run | pushed | rate | p99 | a node's disk | peak memory | audit |
|---|---|---|---|---|---|---|
| 1: alone | 150 GB | 164 MB/s | 58 ms | 2.3 to 2.8 GB; 4.2 in the last minute | 1.0 GB | ok |
| 2: with the slow stream, 80 s | 15 GB | 183 MB/s | 44 ms | 2.5 to 4.4 GB | 0.8 GB | ok |
| 3: the same | stopped after 7 min | | | **12 to 21 GB, rising** | 1.0 GB | none |
| 4: the same, blob files fixed | 150 GB | 162 MB/s | 58 ms | 3.7 GB, then 4.5 and 5.5 at the end; **14 on the third** | 1.1 GB | ok; the slow stream's was not reached |
| 5: the same, followers' backlog bounded, 8 min | 75 GB | 157 MB/s | 66 ms | 3.1 to 5.4 GB | 1.1 GB | ok, both |

In run 5 one follower's disk was held to 450 MiB/s for the first two minutes. It fell 2,600 entries behind with its folder under 4.8 GB,
and caught up from the log in the next three.

The slow stream accounts for 0.75 GB of run 4's rise. We did not run long enough to show that the rest ends. Two minutes after run 1 had
removed its records, two nodes still had 3.3 and 3.6 GB of blob files: space comes back by compactions, and an idle store has none.

For the blob files we tried four settings, on one machine each, for 200 s: 8,000 records a second, and 150 that stay.

| a table may point into | disk at the end | written | CPU |
|---|---|---|---|
| no blob files | 3.1 GB | 135 GB | 543 s |
| **8 files** | 3.2 GB | 99 GB | 457 s |
| 24 files | 8.3 GB, rising | 88 GB | 454 s |
| 100, and Pebble rewrites them | 3.2 GB | 58 GB | 373 s |

Nodes were killed under that load, which is as much as the cluster takes, and 90 times 150 GB a day. A node answers clients through its
gateway before its own replica has caught up. Each long absence took one snapshot.

| run | fault | answers after | snapshot took | caught up after | leader's disk |
|---|---|---|---|---|---|
| 1 | follower, 1 s | not measured: our probe was wrong | | within 21 s | |
| 1 | follower, 20 s | not measured | 28 s | 78 s | 8.1 GB |
| 1 | the same, killed again mid-transfer | 28 ms | 24 s | 71 s | 8.1 GB |
| 4 | follower, 1 s | 69 ms | | 14 s | |
| 4 | follower, 20 s | 92 ms | 33 s | not within 103 s | 11 GB |
| 4 | the same, killed again mid-transfer | 53 ms | 47 s | its log did; its state never | 14.5 GB |
| 4 | leader, 1 s | 46 ms | | 1.2 s | |

A transfer starts again from its first byte. It ran at 56 MB/s in run 1, well under its throttle, since chunks are fetched and synced one at
a time. The follower of run 4 was then restarted before its port was free, by our mistake, and missed the last minute.

## Power, network, disks and clocks

Three nodes of 4 cores with three partitions, and `tidewell bench --addr` on a fourth machine: 2,000 bookings a second for 200 s, with signals
after 2 to 10 s and timers of 10 to 15 s. Each node led a partition at the start.

- **Power:** each node in turn and then all three, with the witness folder removed; the same with it kept; all three again.
- **Network:** each of: a node cut from its peers; from them and the clients; one way outward; one way inward; one link of the three; every
  link; 16 s of cuts that moved every 1 or 2 s; the clients cut off one way.
- **Clocks and disks:** each node's clock an hour ahead for 10 s, then an hour behind. Then the disk filled to the last byte on one node, on
  another, and on all three, for 20 to 25 s each.

| run | audit | longest gap |
|---|---|---|
| power 1 | **failed:** 106,599 timers early | |
| network 1 | **failed:** 96,330 timers early | |
| power 2 | **failed:** one timer early by 0.11 ms | |
| power 3 | ok | 4.5 s, of which 3 without power |
| network 2 | ok | 8.4 s, of which 8 without any network |
| clocks and disks | ok | 19.3 s, while all disks were full |
| power 4, with every fix | ok | 5.1 s |

The three failures were the machines' clocks: two nodes of three were 16 to 18 ms ahead of the auditor, and timers follow the majority. We set
them before power 2, but they gained 30 parts in a million, and were 2 ms ahead again when that timer fired. Then we corrected their rates
too. The faults, the workload and the audit stayed the same, and every other check passed in those runs.

Losing a leader's power made bookings wait up to 0.8 s, and cutting one off 1.5 to 2.3 s. With a node that can send but not hear, it was 4.6 s.
Healing a cut often cost another 0.7 to 1.4 s, without an election; we did not find out why. A wrong clock cost nothing that we could see, nor
did one full disk. A leader stopped within 4 s of its disk filling, and all resumed within 2 s of being given room.

## A destination that is down

Six nodes, two partitions, and all three nodes of one killed for 50 s. The other went on at 3,400 steps a second of the usual 10,000, its leader
grew from 244 to 340 MB, the backlog took 9 s, and the audit passed. We left the outbox without back-pressure. A run has one message out for
each open branch, so the outbox grows like the runs and jobs themselves, which also have only the disk for a bound. Refusing steps would
spread one partition's outage to work that never needs it. Effects that are *sent* have no such limit for each run.

## The storm and the failover

One machine of 8 cores, with `--rate 2000 --partitions 2`: three nodes for `storm.json`, with all 500,000 leases, and six for `failover.json`.

| run | audit | the last lease came back after | peak memory | longest gap |
|---|---|---|---|---|
| storm 1, 2 | ok, ok | 46, 46 s | 840, 901 MB | 21 s, of which 20 down |
| storm 3, 4: fewer deadlines in an entry | ok, ok | 53, 37 s | 810, 923 MB | |
| failover 1 | ok | | 603 MB | 1.4 s |
| failover 2, with every fix | ok | | 569 MB | 1.4 s |
| storm 5, with every fix | ok | 57 s | 859 MB | 21 s |
| the same, on four machines | all ok | 34, 74, 34, 51 s | | |
| those four, refusing new work only after 1 s | all ok | 49, 68, 37, 41 s | | |

Those times include 10 s of the outage. A shorter storm (an outage from 35 to 45 s, everything due at 40 s) compared two changes, on up to
four machines. One more run ended early, because its machine could not lease all the jobs in 35 s.

| deadlines for each new row | new work refused after | steps in the first 10 s, thousands | the last lease, s |
|---|---|---|---|
| 2 | never | | 42 |
| 2 | 100 ms | 28, 14, 27 | 43, 47, 57, 45 |
| ½ | never | 146, 90 | 32, 34, 40 |
| ½ | 100 ms | 87, 80, 105 | 48, 51, 54, 52, 51 |
| ½, on later code | 1 s | 149, 180 | 33, 29 |
| **½, on later code** | **100 ms** | 124, 148 | 34, 34 |

So refusing by delay seemed to slow the drain at first, and we do not know why. The full storm shows no difference, and much noise. We kept
100 ms for the next table's sake.

## Overload

This section and the next are from before clients took turns in the queue: see [backlogs.md](backlogs.md).

One partition on three nodes of 4 cores. Time to reserve stayed near 50 ms at p99 up to 5,000 bookings a second, which is 25,000 steps. Each run
offered more for 20 s, and then half of that rate. No run had an election that we saw.

| offered | new work refused after | steps a second meanwhile, thousands | back to normal after | audit |
|---|---|---|---|---|
| twice | 100 ms | 28 to 51 | 8 s | ok |
| four times | 100 ms | 25 to 35 | 39 s | **failed:** the leader's fast clock, see bugs.md |
| four times, later code | **100 ms** | 19 to 31, and 23 to 30 | 52 s, 55 s | ok, ok |
| four times, later code | 1 s | 11 to 29, and 15 to 31 | 55 s, 55 s | ok, ok |

The rates are samples of every second or third second. The SDK retries what is refused, so no booking is shed, and a backlog takes as long as
its work does.

## Bad clients

`go run ./internal/lab/cmd/flood -kind K -clients N -duration 10s` against the leader of that partition, one kind after another, beside
`keelson bench kv --swap --rate 500`, whose p99 is usually 5 ms. No flood cost the leader its seat, and every audit passed. Two rounds:

| kind | clients | the node's peak, MB | the good client's p99, ms | 4 s later |
|---|---|---|---|---|
| `idle` | 15,000 | 391, 370 | 60, 228 | 5, 5 |
| `idle-http` | 15,000 | 345, 356 | 34, 51 | 5, 5 |
| `trickle` | 2,000 | 874, 941 | 10, 6 | 5, 5 |
| `trickle-http` | 2,000 | 2,162, 2,098 | 13, 11 | 11, 8 |
| `deaf` | 200 | 3,239, 2,926 | 364, 388 | 6, 7 |
| `deaf-http` | 2,000 | 871, 1,892 | 98, 70 | 131, 51 |
| `reads` | 50 | 1,190, 1,586 | 75, 73 | 5, 5 |
| `reads-http` | 2,000 | 606, 1,818 | 139, 94 | 5, 5 |
| `pops` | 32 | 1,224, 1,338 | 4,998, then 60 once fixed | 5, 5 |
| `watches` | 400 × 1,000 calls | 1,596, 2,072 | **6,074, 6,482** | 348, 5 |
| `puts` | 200 × 1,000 calls | 1,309, 2,072 | **10,553, 10,901** | 5, 5 |

A peak includes garbage from the flood before: run by itself, `deaf` had a heap of under 300 MB when we looked. `trickle-http` holds about 0.9 GB
against a budget of 384 MiB, probably in the RPC library's pooled buffers. The last two floods send again at once whatever is refused, a
million times a second, and refusals fall on all clients alike. The partition still committed about 100,000 puts a second, but there is no
fairness between clients.

Measured again a day later, with [lines at the leader](backlogs.md#overload), on three nodes that share 8 cores with the flood. One run each:

| kind | the good client's p99 beside one connection, ms | beside many |
|---|---|---|
| `puts` | 10 | 471, with 200 |
| `watches` | 2 | 1,006, with 400 |
| `reads` | 43 | 29, with 100 |
| `pops` | 24 | 277, with 100 |

What is left is probably the link from gateway to leader, which is first come, first served: with 400,000 calls under way, and over half a million refused in a second, each waits for most of a second.
We thought of not reading a connection for a while after its calls are refused, and did not build it. An SDK under overload is refused too, and its
connection also carries its workers' renewals. Long lists were far worse, and are [fixed](../bugs/bugs.md#budgets-counted-bytes-on-the-wire-and-not-what-they-decode-to).

The peaks above were not bounds: other floods took a node past 5 GiB. See [client-memory.md](client-memory.md).

## The check repeated, on ea526fb

Someone who wrote none of the system ran these three side by side, on machines of 8 cores. Nothing failed, and nothing was run twice.

**150 GB**, by the two commands above and without faults: 155 MB/s, p99 63 ms, no election, and both audits ok. Peak memory was 1.04 GiB.
A node's folder held about 3.4 GiB in the first minutes and about 5 at the end, with peaks of 5.2, 5.4 and 6.2. The slow stream is 0.75 GiB of that
rise, and **we still have not shown that the rest ends**. Within two minutes of the big streams' removal, the folders fell to between 1.9 and 2.3 GiB.

**`bin/chaos`:** 117 fresh seeds of 60 or 90 s, two at a time on each of six machines. They recorded 72 million operations, of which 2.2 million were not
applied and 0.9 million had an unknown outcome. Of 4,904 faults, 776 killed a worker and 662 froze one. Each of the other 27 kinds struck 120 to 142 times.

| promise | checked | promise | checked |
|---|---|---|---|
| 1. an acknowledged write survives | 9,757,152 | a consumer group skips no record | 5,990,303 |
| 2. keys are linearizable | 9,368,123 | jobs keep their order and attempts | 1,664,343 |
| 3. a stream has one order | 21,166,718 | transactions are atomic | 1,950,507 |
| 4. a recorded step runs once | 15,944,882 | a retry applies once | 11,563,940 |
| 5. a job has one holder | 1,654,622 | no timer, lease or TTL ends early | 571,837 |
| 6. a lost disk catches up first | 2,020 | a run starts once, and ends | 1,347,160 |
| a minority refuses (untried in 3 runs) | 3,072 | bookings reserve and charge once | 363,217 |
| stale reads never go back | 9,440,384 | "not applied" is true | 1,602,047 |
| a watch sees each change once | 7,038,120 | | |

It does not check forks, schedules, scans, redrives, retention, full histories, groups of one, writes over HTTP, or the ends of the retry and
idempotency windows. Of promise 6 it sees the answers; a wrong vote would show only as a lost write.

**Bookings:** three nodes with three partitions, 2,000 bookings a second for 200 s, and clocks set to within 1 ms of the auditor's. Every power loss also
removed the witness folder. To lose power together, the three were frozen at one instant first.

| faults | bookings | audit | longest gap |
|---|---|---|---|
| Power: each node while it led, then all. Cuts: from peers, from everyone, one way, every link | 399,849 | ok | 7.1 s |
| Trucks that fill up. Power: two leaders in a row, one on a slow disk; the majority during a cut, one returning empty; all. A one-way cut | 400,504 | ok | 10.1 s |

In that last gap, the empty node and the one that had been cut off could reach each other. They acknowledged no step until the third was back.

## One retention alone, on 54d1089

To tell whether the rise above needs the slow stream, the first command ran by itself for 15 minutes, with all three nodes on one machine
and one disk. That disk took 105 MB/s, so it pushed 94 GB. The audit passed. A node's folder, sampled every 20 s, stayed between 2.8 and
4.4 GB, and averaged 3,589 MB in the first half and 3,590 in the second. Memory stayed under 1.1 GB. So with one retention both level off,
and the open question is only about records that stay among records that go. The nodes logged several times that the shared disk had
stalled, and the slowest append took 3 s.
