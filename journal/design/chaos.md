# Judging the promises from outside

`make chaos` runs clients and workers of every kind on real processes under overlapping faults, and checks what they
sent and got back. The checks were written from the design and the SDK's documentation, before reading the server.

## One idea: every value is unique

Then whatever is read names the request that wrote it, and one question covers lost writes, double effects and false
refusals: how often does this value show in the end? Once if it was acknowledged, never if it was "not applied", and at
most once if its outcome was unknown. For a key the evidence is two watches, and for a stream its final contents.

Transactions and workflow steps all *tally*: read a stream's count, raise it, append a record, and report the count that
was read. That is the record's offset only if every tally was atomic, applied once, and read the latest count. A record that no
run's history tells of is an effect that leaked.

A worker writes down each step that it begins or hears of, with one write to a file, so a kill loses nothing. A step ran
again if its lease was checked after any worker had been told of its record.

## Linearizability

The first model gave Porcupine a plain register. In 4 of the first 12 runs, the search for some key ran out of its
minute. During an outage up to 40 requests wait for the same few keys, and all of them overlap.

Fewer clients would have hidden that, and tested less. But versions already tell the order of a key's writes. So the model
now allows only the next write, and only once every read of the present value has been placed. That accepts no history that
the plain register refuses. The same four records pass, and the two that were timed took 2 and 4 s for all checks.

## What the faults may do

Any number of nodes may be down or cut off at once. Only one clock is wrong at a time, and disks are lost only on a
minority, and only once the last have been rebuilt. A flipped bit can lie unnoticed for ever, so after one, no other node loses its disk until that
node's is wiped. A fault that harmed nothing, as when another had left its target idle, is aimed again, and fails the run after eight misses.

## What it found

Two bugs in Keelson, which bugs.md tells of, and one in the lab: a node that was paused in the middle of an order could not be
resumed until the order had timed out. After the two fixes, 72 runs of 80 to 120 s passed, with 28 million recorded operations, on
32 cores that were very busy with other work. Three of them had the race detector on. The only other run that ended in that time failed by the lab's bug.

## That it can fail

`TestEachLieBreaksItsPromise` doctors a good record in 53 ways. Six of the simulator's planted bugs were also run on real
processes, once each, by hand:

| planted | `make chaos`, 45 s | `internal/lab/trials` |
|---|---|---|
| no fsync of the log | the cluster did not heal | not run |
| no duplicate detection | some runs never ended | caught by the lost replies, but not by the 40,000 steps |
| a stale read ignores its session | stale reads went back 1,588 times | caught |
| a relay message applied twice | promise 4 broken | not run |
| a read without ReadIndex | not run | caught: a minority answered |
| an old disk votes | not run | caught |

A step that is sent again meets its own record in the history, which is presumably why the 40,000 did without duplicate detection.

## What it cannot see

- A lease is counted from before its pop was sent, and durations get 2 ms of slack. A smaller overlap passes.
- A seed fixes the cluster's shape and the order of faults, and not the interleaving. To replay a run, use the simulator.
- Forks, schedules, redrives and retention are not among the workloads.

## 2027-01-04: the check repeated after the work on speed

By someone who wrote none of that work, on machines of 8 cores. `bin/chaos` took 83 fresh seeds of 45 or 60 s, with 35.7 million operations
and 2,584 faults. 34 of them ran on 26d4f0e or dea73d9. The other 49, with 20.9 million and 1,522, ran on the last code (4e05851 and 52ad004,
which differ by a test), and all of those passed. 19 had the race detector on, and 16 had tiny limits edited into a copy.

| promise | verdict | checked |
|---|---|---|
| 1. an acknowledged write survives | held | 4,606,455 |
| a minority refuses | held; untried in 11 runs | 1,920 |
| 2. keys are linearizable | held | 4,454,314 |
| 3. a stream has one order | held | 9,954,430 |
| 4. a recorded step runs once | held | 8,806,579 |
| 5. a job has one holder | held | 856,320 |
| 6. a lost disk catches up first | held | 1,061 |

The checker's ten other verdicts held too. The simulator passed 1,000 fresh seeds on 26d4f0e, and on the last code 1,000 more and 1,000 with
tight limits. It caught all 19 planted bugs on 26d4f0e.

Bookings ran on three separate nodes with three partitions. Each run cut the real power of leaders, of a follower and twice of all three,
and one node came back empty. In the last three runs that node lost power again in the middle of its snapshots.

| code | bookings | power losses, cuts | audit | longest gap |
|---|---|---|---|---|
| 26d4f0e | 1,500,844, at 6,000 a second | 8, 5 | ok | 7.8 s |
| 26d4f0e | 1,801,778, at 9,000, on trucks that fill up | 8, 7 | ok | 11.4 s |
| 4e05851 | 450,797, at 3,000, with events of up to 3 kB | 7, 2 | **failed:** 4,873 timers early | |
| 4e05851 | the same, with the clocks within 0.4 ms | 7, 2 | ok | 5.7 s |

Three things failed:

- **Seed 71002: the search for one key ran out of its minute.** It took a delete for one of an absent key, and then tried every subset of some
  20 reads that had waited out an outage. It now leaves out a read whose time encloses that of an equal one. The same record then passed in
  5 s, and 600 doctored copies of another key's record, 251 of them illegal, got the same verdicts as before.
- **4 of the 1,000 tight seeds never drained on 26d4f0e:** small entries kept a large one out of the log (bugs.md). The fix passes the same 1,000.
- **The early timers.** The three that were printed were early by under 0.4 ms. Our own script for the clocks had begun to swing: one leader's
  ran 490 parts in a million fast, which is more than the 200 that log time makes up for, and later two of the three were ahead. We take that
  for the cause. Every other check of that run passed.

**Does the load reach the new code?** We counted, in four ordinary runs and four with tiny limits. The ordinary ones reach early answers, visits of
both kinds, steps that come too early, a call recorded with its run's end, lazy followers, the row cache and rebuilt filters, from 80 to millions
of times each. They **never filled an entry, so lines never took turns, and no snapshot kept a file** of an earlier transfer. With tiny limits both
happened, 67,520 and 25 times. No run had a call and its run's end refused together. Entries in flight were not counted.

**Not checked:** forks, schedules, scans, redrives, retention, full histories, writes over HTTP, and the ends of the retry windows.
Of promise 6 real processes show only the answers, and votes are left to the simulator.

## 2027-01-04: while the cluster changes shape

By someone who wrote neither splits, moves nor joins. One more lane plays the operator: splits by hand and by load, joins, drains that may be
taken back, removals, three or five replicas, and the balancer's pace. A node is replaced after 3 s, so ordinary outages cause moves too. A
removed address joins again as a new node. Every run begins with a split that no fault disturbs.

**Chance does not find a fork.** It lasts for milliseconds, and the controller puts a split off while any replica is unwell, which under faults is
most of the time. So an *ambush* waits for a whole cluster, lays a tripwire in each node, and starts the change. A wire is a sequence of patterns
for the node's log lines and changes of file names, so Keelson itself has no hooks. The goroutine that trips it stands still for 250 ms, and
one or two faults strike. There are 8 such moments in a split and 9 in a move. `bin/chaos --aimed` deals only these.

**Counting showed a gap.** In the first runs that we looked at, no replica passed a fork by snapshot. That takes a node which goes silent within a
second or two of the commit point, and stays so for over 10 s. It is now a fault of its own, most often with another disk wiped as that node wakes.

**Lost disks.** A disk counts as lost until its node votes in every group that the directory still has it in. Backups outlive splits and moves, and
some are from a time when the groups had one replica. While they have, no disk is lost and no clock is wrong.

| carried over a split | what shows it |
|---|---|
| keys, streams, watches, jobs, request records | the checks that there were |
| read positions | the check of stale reads, now also for callers that send the HTTP header to another node each time |
| messages in flight, and their order | a step appends to a stream and sends the same record to another route; the two streams must end up equal |
| timers and waiting runs | runs sleep for up to 8 s, and some wait through all faults for a signal |
| long leases, delays, a queue's counts | a queue that nobody consumes has 32 jobs leased and 32 delayed throughout; each count must fit the pushes |
| scans | keys that are put once; a scan has each that was there throughout, once and in order, and none that was not |

In the end the layout must ask for nothing, each replica must have the layout's slots and placement, and each node exactly its folders.

### What it found

50 runs of 45 to 120 s on two machines of 8 cores, with 39.9 million judged operations; 26 of them with `--aimed`. The code changed under
them: 15 ran on 409ff17, the last 6 on 17126ed, and the others earlier. **No answer broke a promise.**

| really happened | times |
|---|---|
| splits; of replicas, forks in doubt, and forks passed by snapshot | 288; 153, 10 |
| moves begun for a drain, for balance, for the number of replicas, for a dead node | 506, 383, 787, 87 |
| joins, removals | 129, 52 |
| faults at the 8 moments of a split, and at the 9 of a move (14 to 29 at each) | 173, 191 |
| other faults and ambushes that began during a split, and during a move | 91, 146 |

Four of the 50 failed:

- **Seeds 322, 323 and 520 did not finish their runs in 90 s.** We had let up to six clusters share 8 cores. Two contended keys were offered
  about 80 steps a second and served about 10. The workers' records show steady progress, and 115 a second once the machine was freer.
  These three records were not judged.
- **Seed 637: the search for one key ran out of its minute**, among some 25 lost swaps that had waited out an outage. It now leaves out those that
  fit any order. The same record then passed in 6 s, and 20,000 random records, 11,589 of them illegal, got the same verdicts as before.

Of 19 runs before those, four failed. In seed 107 the directory shrank from five replicas to one, and never answered its controller again.
That fits the read which waited for a removed voter, which a278a8e had just fixed; we did not replay it, and 23 later rounds down to one replica
ended. The other three were the lab's: twice it did not know that HTTP's `moved` means `unavailable`, and once the stages of an ambush shared
one 90 s, where each now has its own.

Planted bugs, in one run of 20 s each:

| planted | |
|---|---|
| a queue is counted before the sweep has passed it | caught: 4 wrong counts |
| a scan includes the other half's keys | caught: 7 scans |
| a new half forgets which messages it has had | caught: a run never ended |
| a folder is never deleted | missed at first, since in the end every node hosted every group; caught now that we also look at one replica |
| a stale read is answered by the wrong half | **missed**; caught since, see below |

**Not checked:** the pause of a split. The slowest request beside the calm one took from 0.1 to 4.5 s, and over a second in 15 runs, but on
machines that were overloaded. Nor that replicas end up spread by load and zone, splits by size, pops that do not wait, or a node that never returns.

## 2027-01-05: the last code, and what the check before had left open

By someone who wrote none of the system, with three clusters at a time on machines of 8 cores. On 0a260da, `bin/chaos` made 57 runs of 60 s, 31 of them
aimed: 36.8 million judged operations, 536 faults, 313 splits, 1,578 moves, 127 joins and 53 removals. 56 passed. The simulator passed 550 fresh
seeds, and 500 with tight limits.

| promise | verdict | checked |
|---|---|---|
| 1. an acknowledged write survives; a minority refuses | held | 3,844,336; 896 |
| 2. keys are linearizable; stale reads never go back | held | 3,242,993; 3,404,743 |
| 3. a stream has one order | held | 8,484,153 |
| 4. a recorded step runs once | held | 15,464,359 |
| 5. a job has one holder | held | 867,336 |
| 6. a lost disk catches up first | held | 943 |
| "not applied" is true; a retry applies once | held | 682,509; 4,428,571 |
| watches, messages and timers carry over | held | 2,404,210; 1,038,396; 454,430 |
| a split without faults causes no error | held | 1,246,057 |
| a split or move finishes by itself after a crash | held | the end of each of the 56 |
| a split pauses for under a second | not checked: the machines were overloaded, and in 16 runs some request took 1 to 3.6 s | |

The checker's other verdicts held too. Also **not checked** here: the gap at SIGTERM, the spread by load and zone, splits by size, serving without the
directory as such, and the figures for scale. Just before, 32 of 32 runs passed on 0c08902, and 38 of 39 on d0d1d1a.

Two runs failed, and so were not judged:

- **Seed 40144 failed in the lab.** An ambush deafened one node and terminated another at the same instant. The order for the cut could not reach the
  second, and timed out, and the lab does not undo a fault that it could not fully impose. The first node heard of no further layout. It was the
  only new voter of a group on its way to one replica, which then had no leader. We take the lab for the cause, from the logs; the run itself failed with that order's error. An order for
  conditions now ends once its node is down, since the node gets them when it starts.
- **Seed 30920** aimed eight times at one node that had nothing to corrupt, since a miss marked it as corrupted. 0a260da ends that, and the seed passes.

**Real power loss in a split**, on d2e01ad with this check's changes: three machines, 480,907 bookings at 2,000 a second, and five splits. The leader was frozen at its
fork three times, once together with a follower, and once at the commit point while it was the controller too. Those machines then lost power and their witness
folders. A fifth aim missed, and struck some seconds after its split. The audit passed, with a longest gap of 3.0 s. The third machine also ran the load, and kept its power.

### Slow, and not stranded

- **Seeds 322, 323 and 520**, with 15 minutes to heal and all three on two cores, drained in 136, 50 and 115 s, and kept all six promises. In two of them,
  six requests beside the calm split failed; the five that were printed had waited out their 8 s. On three cores, two passed, and in 323 a learner caught up 4 s after its 90 s.
- **`tidewell scale` on 8 cores** had left bookings unfinished. Its folders held all 594, of which 90 were ready to run. In four and a half minutes more
  on the saturated machine 88 ended, and the last two within 20 s once workers renewed every 15 s. Two fresh runs with more patience passed their audit, in about a minute.
  The cause is a standing cost: **two workers with nothing to do saturate 8 cores at 333 partitions**, since each partition gets a renewal every second. Half of a
  profile was Go's scheduler and monitor thread. We did not change that.
- We first opened those folders with newer code, and replicas disagreed: 1e16b04 adds a field to a stored reply, and each replays from its own flush. A restart with
  one program showed no such thing. **Whatever changes a row or a reply will need a new entry format**, once there is a release.
- **Seed 107** passed three times, but no longer goes down to one replica. With only that campaign it passed six times, through 11 such rounds.

### Fault tests that their authors had changed

| change | verdict |
|---|---|
| lost swaps left out of the search | As strict. Each that is dropped has a point in its own time at which the key must hold another value. |
| HTTP's `moved` taken for `unavailable` | The test was right. The SDK hid that code, and HTTP and gRPC now do too. The check is restored. |
| 90 s for each stage of an ambush | Looser for a whole campaign, and rightly so: each recovery has the same 90 s as any other fault's. No campaign of the 56 runs took over 57 s in all. |
| the simulator revives a dead node | It was too lenient: any unproven replica was enough. Now some replica's table must also lack a quorum of live, proven voters. |
| `TestARestingLeaderIsNotDisturbed` | Its first form was never committed, so we could not compare. It demands one leader in one term throughout, and now plays eight seeds. |

**The wrong half.** A busy session soon has an index from the new half, which no replica from before the fork has reached. So a quiet one now writes, hears of the split,
and asks a follower that was cut off just before the commit point. With only that campaign, the planted bug was caught both times that the split went ahead, of four.
The 57 runs made 18 such reads, and all were refused.

**A clock that nobody read.** Seed 830204 ended with "the fault missed its target". While a node is corrupted, it is the victim of every fault of all nodes.
This one had been drained, so each outage with a wrong clock gave that to a node without replicas. Such a clock now goes to a node that has one.

**Four runs that never ended.** Seeds 830102 to 830105 timed out at `727ae01`, on eight cores that 999 other nodes were using by mistake. With the machine to themselves they passed.
Their records stop before the final reads, and `--judge` then calls writes and jobs gone that nobody had yet looked for. We traced three keys to last writes whose versions no client had seen, and did not trace the jobs.
