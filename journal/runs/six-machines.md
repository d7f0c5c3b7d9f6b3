# Six machines

## The questions

At about 90 µs of the nodes' CPU and 80 of the workers' for a step, 250,000 steps a second need over 45 cores with the load. One machine of 32 is full at 130,000.
It also cannot cut a real disk's power. So these need separate machines:

1. Do six nodes of 8 cores in three zones, with TLS, carry 250,000 steps a second at a p99 under 50 ms? If not, what is the limit?
2. Do they go on when a zone loses power, with millions of bookings asleep?
3. Does a power cut of all nodes lose anything from the shared log and the segments?

The smallest cluster for that has the six nodes, about 36 cores of workers, and a machine each for the generator and for the gateway with the audit.

## The set-up

Commit 2d1c23e6 ran on virtual EPYC machines. Six workers had 6 cores each, two in each zone. A round trip took about 2 ms, through tunnels that took another core of each node's machine.
One node's trace showed its log's writer in the disk for two thirds of the time, and an entry took 10.6 ms on average to commit. Each row ran once. Those that lost over 3% to the host were not repeated.

## 1. The rate: no

`sprint.json`. Every audit here passed. The nodes' cores and stolen time are of 15 s in the middle of each run.

| partitions | offered, steps a second | done | to reserve: p50, p99, ms | nodes' cores, of 48 | stolen from the nodes |
|---|---|---|---|---|---|
| 6 | 100,000 | 99,800 | 36, 97 | 13.2 | 6% |
| 6 | 150,000 | 149,900 | 56, 193 | 17.5 | 6% |
| 12 | 150,000 | 149,800 | 52, 395, with a late generator | 19.6 | 5% |
| 12 | 250,000 | 187,900 | 3,834, 25,166 | 31.3 | 3% |
| 12, with `--memory 24GiB` and eight times the room for active runs | 250,000 | 164,900 | 2,769, 28,180 | 29.9 | 3% |
| the same, collecting at 1 GiB of garbage | 250,000 | 192,000 | 647, 15,467 | 28.8 | 3% |

The nodes are the limit: workers used under 4 of their 6 cores with the default build. Apply is 48% of the nodes' profile, flushes and compactions 20%, and the collector with its barriers 14%.

Once steps take over a quarter of a second, active runs outgrow their 3 MiB, and each step then decodes and encodes its run. We guessed that this was what held the rate down.
It was not: with more room that cost fell, and the rate did not rise. In those two runs, charges waited for up to 44 s, so the payment gateway or its connections may have been a limit too. Neither change was kept.

Twelve machines were not tried.

![The time to reserve against the rate](plots/six-machines.svg)

## 2 and 3. Power cuts

Twelve partitions took 100,000 steps a second with two million bookings asleep. One zone lost its power for 22 s. Later all six nodes did, for 3 s, and lost their witnesses too.
**No run passed its whole audit, so none has figures.** What they showed all the same:

| run | what happened |
|---|---|
| With five million asleep | It went on through the zone's loss. Then two disks of 8 GiB filled up, with 3 GB of state and 4.7 GB of logs, since each replica keeps 640 MiB of those. A third machine's disk did not come back from the cut. The cluster waited, and said for whom. |
| The second | Twelve of the audit's thirteen lines held. The one on timers and signals had 1,960 findings, of which the first were timers about 0.1 ms early. The machines' clocks had drifted apart by 12 ms since they were set. |
| The third, with the clocks slewed throughout | The same twelve held. The line on timers had 245 findings, of which the first were under half a millisecond, while the nodes' clocks were measured up to 4 ms off. Findings come in the order of the bookings, and the first was of one that arrived 8 s after the last recovery. |

So no booking that existed at either cut lost anything in the third run. That the later findings are all of the clocks is likely, and not shown: the audit prints only three.

The zone's loss cost under two seconds. Four nodes then carried the load, at about twice the median wait. After the whole outage, steps resumed within 5 s of the nodes' start.
But the backlog of 8 s did not shrink until the load ended 12 to 20 s later. With empty caches and deep lines, the cluster did little more than 100,000 steps a second.
