# The target, on six machines

[The last attempt](six-machines.md) had no figures for its faults. One machine of 32 cores cannot answer these questions: the load needs about 80 cores,
and neither a real disk's power nor a real link can be cut there.

## The questions

Six nodes have 8 cores each, in three zones that are 2 ms apart, with TLS and 18 partitions. Five million bookings sleep on nodes that are told of too little memory for them.

1. Do they carry 80,000 steps a second at a p99 to reserve of 75 ms, with 5,000 wake-ups from disk a second, while a zone loses its power and returns?
2. Do they carry 250,000 steps a second for five minutes? If not, what is the highest rate, and what limits it?
3. After a power cut of all nodes, do commits resume within 10 s, and is the backlog gone in twice the outage's length?
4. Where does the time go in each phase, beside the least that this hardware could need?
5. At which load do they break, and do they keep 85% of their top rate when they are behind? What do more sleepers and more skew do?

The smallest cluster for that has the six nodes, two workers' machines in each zone, and a machine each for the generator, the gateway and the audit.

## The answers

**Questions 1 to 3 are still missed** in [the latest runs](#the-second-repeat), none of which had quiet hosts. The rest of this section is of the first.

In runs 1 to 8, all three are misses. **The machines' hosts were crowded**, and took up to half of a node's machine, so no run is within the 3% that a timing should have.
[The repeat](#the-repeat) had quieter hosts and newer code, and came much closer. [Where the time goes](where-the-time-goes.md) answers the fourth question.

| question | answer | run |
|---|---|---|
| 1. A zone's loss | The rate, yes: 81,000 steps a second, at 1.06 reads for each wake-up, and with new leaders within 0.8 s. The p99, no: 2.1 s while the zone was out, and 14 s after its return. It was 3.9 s before the fault. | 4 |
| 2. 250,000 | No. The most was 162,000, for 25 s and with a growing backlog. The most stolen nodes had no cores left, and the gateway's tunnel dropped packets. No run of five minutes has figures. | 1 |
| 3. A power cut of all nodes | Nothing was lost. After 26 s without power, commits resumed 9.6 s after the nodes' start on the first partition, 14 s on half of them, and 94 s on the last. The backlog was not gone in 52 s, but after 146, by when the load had ended. | 4 |
| 5. Behind | Offered 300,000 and 350,000, they did 133,000 and 140,000, which is 82% and 86% of the most. | 1 |
| 5. More sleepers and skew | With 15 million, a wake-up still took 1.1 reads at most, a sleeper 570 bytes, and a node under 3 GB. They did 80,900 steps a second at a p99 of 16 s, behind the most stolen nodes. With skews of 1.0 for trucks and 1.2 for shippers they still gained on that backlog, at 94,100. | 8 |

## The set-up

Virtual EPYC machines had 8 cores for each node, and 6 or 8 for each worker, the generator, the gateway and the audit. We probed more machines than we needed before runs 3, 4 and 6, and gave
the nodes the least stolen. That lasted for minutes only. All traffic went through tunnels, whose round trip of 1.3 to 3.6 ms stood for the zones' distance, also within a zone.
An idle disk synced in 0.3 ms and read in 0.1.

```sh
keelson node --dir /data/k --certs certs/db1 --listen 0.0.0.0:7420 --join $ALL --zone a --memory 4GiB --keep-log 64MiB
keelson cluster init --partitions 18
tidewell fill faults.json --addr $ALL        # then stop the nodes
tidewell fill faults.json --dir /data/k      # on each; then start them, with `tidewell evict /data/k` beside each
tidewell bench faults.json --addr $ALL --listen 0.0.0.0:7500 --workers 6 --drain 240s --json result.json --traces traces.csv --profiles prof
tidewell worker --bench $BENCH:7500 --name w1    # and the generator and the gateway, each on its machine
```

`faults.json` has 81,000 steps a second:

```json
{"seed": 31, "sleeping": {"count": 5000000, "wakes_per_s": 5000, "cloned": true}, "signal_after_s": [2, 10], "timeout_s": [10, 15],
 "phases": [{"seconds": 30, "bookings_per_s": 14000, "measure": false}, {"seconds": 40, "bookings_per_s": 14000, "measure": true},
            {"seconds": 100, "bookings_per_s": 14000, "measure": true}, {"seconds": 110, "bookings_per_s": 14000, "measure": true}]}
```

At second 73 a zone's nodes and workers were cut off, and lost their power for 33 s. At about 175 all nodes did. They lost what they had not synced, and their witnesses.
But for run 2, they were cut off from each other first, and then lost their power one by one within 5 s. A node's folder began with 1.4 GB, and ended with 5.5.
The runs for the rate had `sprint.json`'s bookings, no sleepers and `--memory 24GiB`.

## Every run

| run | commit | what | stolen from each node, % | audit |
|---|---|---|---|---|
| 1 | beeee264 | The rate, raised from 80,000 to 350,000 | 1 to 61 | passed |
| 2 | 4b456cfb | Faults, with 1,536 MiB | 1 to 53 | We stopped it, since it had fallen behind for good. Seven partitions had no leader 125 s after the start. |
| 3 | 5acfabc7 | The same, with the mended window | 1 to 53 | **Failed** on 2,848 early timers. The other 14 lines held. |
| 4 | 02c58898 | Faults, with 4 GiB | 3 to 48 | passed |
| 5 | 02c58898 | 140,000 for five minutes, and 250,000 for 40 s | 1 to 47 | **Failed**, since the gateway did not tell its time for 171 s. The other lines held. |
| 6 | 07bb592d | Run 4 on other machines, with four workers | 0 to 29 | **Failed** on a skew of 57 ms. The other 14 lines held. |
| 7 | 07bb592d | Run 6, with chrony stopped before the fill | 0 to 21 | **Failed** on a skew of 2.2 s, and on 1.3 million signals that came early. The other 13 lines held. |
| 8 | 07bb592d | 15 million sleepers, and 15 s of more skew, with no fault | 2 to 40 | passed |
| 9 | 8b69422c | Run 4 again | 0 to 23 | passed |
| 10 | 8b69422c | Run 1 again | 0 to 29 | passed |
| 11 | f0b0cc81 | Run 9 again | 4 to 23 | passed |
| 12 | f0b0cc81 | Run 10 again | 3 to 13 | passed |
| 13 | f0b0cc81 | Run 11 again, for its stolen time | 3 to 24 | passed |
| 14 | f0b0cc81 | 200,000 for five minutes | 3 to 14 | **Failed**, since a replica moved away before its rows were summed. The other 11 lines held. |
| 15 | f0b0cc81 | 150,000 for five minutes | 3 to 25 | passed |

Run 1 gave these. Its window of steps was still the tight one.

| offered, steps a second | for, s | done | to reserve: p50, p99, ms |
|---|---|---|---|
| 80,000 | 15 | 80,700 | 28, 139 |
| 150,000 | 20 | 143,200 | 64, 3,817 |
| 200,000 | 20 | 159,200 | 602, 20,185 |
| 250,000 | 25 | 162,500 | 3,850, 72,876 |
| 300,000 | 20 | 132,800 | 33,161, 87,032 |
| 350,000 | 20 | 139,800 | 40,894, 89,653 |

## The repeat

Run 9 repeated run 4 at 8b69422c, with the same file and flags. The nodes had the six least stolen of 18 machines, and the clocks were set before the cluster was founded.
The faults' script ran late, so the zone was out for 35 s, and all nodes for 31. The audit passed, with no allowance for skew.

| seconds | what | done, steps a second | to reserve: p50, p99, ms | stolen from the nodes: mean, most, % |
|---|---|---|---|---|
| 30 to 70 | No fault | 81,100 | 19, 67 | 2.9, 8 |
| 73 to 108 | A zone is out | 81,100 | 20, 79 | 1.5, 3.3 |
| 108 to 177 | It has returned | 81,100 | 20, 279 | 5.2, 23 |
| from 208 | All nodes have started again | 112,300 | 8,651, 42,467 | 2.5, 9 |

- **Question 1 is still a miss**: by 4 ms while the zone was out, and by 204 after its return. New leaders took 0.5 s, and the zone caught up in 20. A wake-up took 0.8 reads.
  During the catch-up a second's p99 reached 251 ms. Later it reached 963, while one node lost 43% of its machine.
- **Question 3 is half met.** Commits resumed 3.6 s after the start on the first partition, 5.2 s on half of them, and 8.4 s on the last. The bookings of the outage were reserved within 53 s.
  But the last booking that took over 1 s was reserved after 74 s, where 61 are allowed, and the load had ended 2 s earlier. No follower was far behind at the cut, so the wait for the slowest one did not show.

Run 10 repeated run 1 on the same machines, and passed its audit too. Its first start failed before any load, since our script did not wait for the old nodes' ports.

| offered, steps a second | for, s | done | to reserve: p50, p99, ms | stolen from the nodes: mean, most, % |
|---|---|---|---|---|
| 80,000 | 15 | 80,100 | 23, 67 | 11, 29 |
| 150,000 | 20 | 147,900 | 28, 86 | 9, 21 |
| 200,000 | 20 | 198,400 | 31, 122 | 6, 11 |
| 250,000 | 25 | 227,400 | 88, 12,386 | 6, 11 |
| 300,000 | 20 | 204,400 | 4,325, 37,749 | 4, 12 |
| 350,000 | 20 | 207,000 | 15,598, 43,778 | 4, 13 |

**Question 2 is still a miss.** They kept up with 200,000 for 20 s, and did 227,400 at most, and 90% of that when further behind. At 250,000 one node's busiest loop was at 97%, and that node had about one core idle.
The gateway also refused connections at its limit, and resent 7,400 packets a second. We did not separate the two causes, and did not try five minutes.

Neither is a clean timing. The nodes lost 3.0% on average in run 9, one of them 9%, and 6% in run 10. Both the code and the hosts differ from the earlier runs', and single runs cannot tell their shares of the gain.

## The second repeat

Since run 10, a cluster that is behind should keep its rate, a majority should not wait for its slowest follower, and leads should not pile up. **Do six nodes now meet questions 1 to 3?**
One machine of 32 cores is full at under half of the second question's rate, so it cannot say. The plan is to repeat runs 9 and 10 on 15 machines, to hold 250,000 steps a second
for five minutes or else the highest rate that holds, and to measure anew where the time goes.

**All three are misses, and no run was quiet.** The hosts took 7 to 14% of the nodes' machines over a run, and 15 to 18% of the workers'. That is more than in runs 9 and 10, so these runs
cannot say whether the code has gained or lost. Only the faults were repeated for it. The audits found no loss and no wrong answer.

| question | answer | run |
|---|---|---|
| 1. A zone's loss | The rate, yes: 81,200 steps a second, with new leaders in 0.6 s. The p99, no: 221 ms while the zone was out, and 1,930 after its return. It was 213 before the fault. | 13 |
| 2. 250,000 | No. The most was 236,200, for 20 s and with a growing backlog. They held 150,000 for five minutes, at a p99 of 932 ms, and did not hold 200,000. | 12, 14, 15 |
| 3. A power cut of all nodes | No. After 34 s without power, commits resumed 8.7 s after the start on the first partition, 9.7 s on half of them, and 11.8 s on the last. The backlog was gone after 116 s, where 69 are allowed, and the load had ended after 67. | 13 |
| 5. Behind | Offered 350,000, they did 203,400, which is 86% of the most. | 12 |

The commands and `faults.json` are those above. These things differed:

- All machines had 8 cores. We probed 39 in two batches, and kept the 15 least stolen of each, as two clusters side by side. A machine's share changed from 2% to 57% in eleven minutes, so probing helped little.
- Each worker's charges went through a relay that carries all of its connections over two. The gateway's machine then resent under 3 packets a second, where run 10 had 7,400. But the relay took two of its cores.
- Clocks were stepped before the founding, and then slewed by at most 2 ms at a time, which leaves no wrong frequency behind at a power cut. The audits still allowed for 13 to 48 ms, by their ranges.
- The runs for the rate used the machines' larger system disks. Run 12 had 10 s at 16,000 bookings a second before the table's phases. Runs 14 and 15 had those, and 10 s at 30,000.
- `tidewell evict` slows the audit: it took 5 minutes in run 11, and 3 in run 13, where we stopped it after the drain.

### Faults

| run | seconds | what | done, steps a second | to reserve: p50, p99, ms | stolen from the nodes: mean, most, % |
|---|---|---|---|---|---|
| 11 | 30 to 70 | No fault | 80,700 | 43, 588 | 13, 20 |
| | 72 to 108 | A zone is out | 81,700 | 48, 286 | 11, 13 |
| | 108 to 176 | It has returned | 79,800 | 70, 75,771 | 17, 45 |
| 13 | 30 to 70 | No fault | 81,100 | 47, 213 | 13, 42 |
| | 73 to 109 | A zone is out | 81,200 | 39, 221 | 6, 11 |
| | 109 to 178 | It has returned | 80,600 | 37, 1,930 | 7, 18 |
| | 222 to 280 | All nodes have started again | 104,000 | 27,010, 77,677 | 17, 38 |

These are of the traces. The p99 after the return includes bookings that still waited when all nodes lost their power. In run 13 it was 285 ms until second 165, after which a leader lost 39% of its machine.
In run 11, commits resumed after 11.8 to 22.2 s, while two nodes lost 44 and 64%, and the backlog of 35 s was gone after 114. A wake-up took 0.9 to 1.2 reads.

The odd partitions lie on three nodes, and the even ones on the others. So run 13 happens to show what the hosts cost, though both halves share the workers, and steps cross between them.

| run 13 | odd partitions: p50, p99, ms | stolen from their nodes, % | even partitions: p50, p99, ms | stolen from theirs, % |
|---|---|---|---|---|
| A zone is out | 24, 67 | 0.9, 1.3 | 67, 267 | 9, 11 |
| It has returned | 24, 83 | 3.1, 2.0, 2.8 | 71, 2,808 | 14, 4, 18 |
| The backlog is gone after, s | 35 to 79 | 6, 10, 6 | 73 to 116 | 24, 19, 38 |

So quiet machines come near question 1, with 67 and 83 ms against 75. That is half of a cluster in one run, and no pass.

### The rate

| run | offered, steps a second | for, s | done | to reserve: p50, p99, ms | stolen from the nodes: mean, most, % |
|---|---|---|---|---|---|
| 12 | 80,000 | 15 | 80,600 | 28, 163 | 10, 20 |
| | 150,000 | 20 | 147,500 | 33, 118 | 9, 19 |
| | 200,000 | 20 | 196,000 | 55, 2,589 | 9, 17 |
| | 250,000 | 25 | 226,800 | 623, 13,173 | 7, 15 |
| | 300,000 | 20 | 236,200 | 3,457, 41,419 | 6, 9 |
| | 350,000 | 20 | 203,400 | 10,093, 46,662 | 3, 7 |
| 15 | 150,000 | 300 | 150,000 | 36, 932 | 13, 25 |

**The nodes limit the top rate.** At 236,200 their processes used 29 of the 48 cores, at 124 µs a step, and the busiest loop of five nodes was 78 to 93% busy. The gateway's, the generator's and the workers' machines
were 39 to 40% idle. At 350,000 the gateway's machine lost 36% to its host, so that row is not the nodes' alone. Run 15's minutes had a p99 of 118, 1,917, 1,925, 168 and 725 ms. During the worst two, one node lost up to 44%.

Run 14 has no figures, and gives only leads. A node lost 60% of its machine in the first seconds, and some partitions stayed behind until the load ended. Later the gateway's machine lost 38% and a worker's 72%, and 2.5 million bookings
were in flight. A step then cost the nodes half as much again, and flushes and compactions were 19% of their profile, where run 12 had 8%. It drained three minutes after the load. Rates between 150,000 and 200,000 were not tried.

### What they showed besides

None of these is mended, or was repeated on one machine.

- **A starved leader keeps its lead.** In run 11 one lost 39 to 59% of its machine for 55 s. Its partition did 1,100 to 2,800 steps a second of the usual 3,300, beside followers whose loops were mostly idle. That made the p99 of 76 s.
- **A returned zone led nothing** 68 s later, in run 13, although one of its nodes was half idle and had caught up after 15.
- **A false alarm.** When the zone returned, in runs 11 and 13, peers said of its sound nodes that "a process runs as a node whose address leads to another, so it is refused: stop it". Those went on to catch up.
- **Some charges wait for the end of an overload.** In run 12 their median was 0.5 s, while their p99 reached 106. The gateway fails 1.5% of them, so we guess that it is the retries that wait.
- **The audit does not follow a move.** In run 14 the cluster moved partition 8 twice during the audit, which then asked a node that had given it up for its rows. The digests had agreed.

## Why audits failed

- **Run 3.** Four of the six nodes were founded on clocks that were 68 to 79 ms ahead, and chrony stepped those back 5 s later, before the benchmark measured anything. A log's time never goes back, and gives up
  1 ms a second. So it was still about 20 ms ahead when the first timers fell due, 50 s later. The three findings that were printed are of those, and up to 10 ms early. That the others are too is likely, and not shown.
  Set the clocks before the cluster is founded.
- **Run 5.** The gateway's tunnel dropped 23% of what it sent, and nearly four million charges waited. One gateway cannot serve much over 20,000 charges a second on this network, which also held run 1 down.
- **Run 6.** The gateway's clock was known only to within 34 ms, and a node's to within 18. We blamed chrony, and ran once more without it. That guess was probably wrong: the audit's range for a clock
  also widens when 16 answers in a row are late, and the gateway's tunnel was congested.
- **Run 7.** Chrony's exit left the generator's clock about 350 parts in a million fast. It gained 146 ms, and so sent its signals early. The gateway's range was 1.9 s wide, although its clock ran true.

So a congested part can fail the audit by the width of its range alone. That errs on the strict side, and we left it. In all four runs with power cuts that reached their audits, every line on data held.
By the nodes' logs, the first and the last partition had leaders after 4.7 and 204 s in run 3, after 5.4 and 19.5 in run 6, and after 7.5 and 82 in run 7. Those are not audited figures.

Two fills left replicas with different digests, which the nodes noticed within seconds. The fill wrote its counts in a map's order, and replicas had flushed at different entries. It now leaves the digest alone.
The rehearsal on one machine was too small to show either. Placing the sleepers for real went at 6,000 a second, and we gave that up.

## Hard cases

- [A power cut waits for the slowest follower](../bugs/a-power-cut-waits-for-the-slowest-follower.md) to apply its whole log. It made the long tail in runs 2 to 4.
- [A stalled node's leads pile up](../bugs/a-stalled-nodes-leads-pile-up.md) on one peer. In run 4 a disk stalled for 12 s by itself, and one node then led nine partitions until the power cut.
- With 1,536 MiB for nine replicas, run 3 kept up until the zone's loss, and then did about 51,000 steps a second for good. The collector took up to 37% of a node's CPU. That run failed its audit, so this is a lead and no figure. With 4 GiB, run 4 caught up.
