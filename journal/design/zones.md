# Zones: where leaders are, and who gets their work

With nodes in three zones, a reservation needs two commits, each a round trip between zones. A worker in another zone than the leader adds one and a half: the claim's
answer, the swap, and its answer. Claims were served first come, first served, so about two thirds went to such workers. And every leader began in the first zone, by
accident: founding broke ties by the order of the nodes.

Times are p50 and p99 to reserve in ms, from a VM with 8 EPYC cores whose host took up to a quarter of them. They are noisy, so we also counted the share of the answered claims
that went to a far worker. Other work on the path landed between the runs, so compare only within a table or a column.

## Near workers first

**The leader only orders its line of polls** (`partition/nearby.go`), and never keeps work back for a near worker. So nothing can starve, there is no timer, and a change of leader
needs no rule. The zone is in the command, and not in the lease, so pops have it too, and apply never reads it.

**A near worker parks up to eight claims.** A claim is away for a whole commit, in which several more entries are made. With two, a near worker looks absent much of the time:

| share of claims that went far; 5 partitions, 4 workers | no preference | near first, 2 claims | up to 8 |
|---|---|---|---|
| a round trip of 10 ms, 600 bookings a second | 60% | 23% | 0.3%, 0.1% |
| 2 ms, 1,500 a second, with the VM overloaded | 65% | 41% | 12%, 13% |

Their times were within the noise of each other at 10 ms: 49 and 72; 41 and 67; 45 and 72, then 41 and 59. To hold work back until a near claim returns was not built. It would make a push
wait for up to a commit, to save one and a half round trips.

**Lateness is remembered.** A worker follows each answer with a new claim, and is late if that takes longer than a commit. Our first rule passed it over only while it was late.
That was worse than no preference: a worker that is short of CPU runs in bursts, sends all its claims in each, and is given work just before its next stall. Here one partition has three workers and
1,000 bookings a second, at a round trip of 2 ms. The starved worker is the near one, with a low priority on a core that another process spins on. The lower three rows are from a later build.

| a late worker is passed over | healthy: far | p50, p99 | starved: far | p99 |
|---|---|---|---|---|
| no preference at all | 83% | 17.5, 22.1 | 77%, 67% | 136, 153 |
| never | | | 63% | 249 |
| while it is late (`0cb1fe3`) | 0.1% | 13.8, 18.6 | 69%, 70% | 213, 170 |
| and for 8 times its lateness | 1.4% | 13.8, 18.4 | 87%, 86% | 115, 80 |
| and for 32 times (`e18c09a`) | 10% | 14.1, 20.6 | 93%, 95% | 66, 48 |
| the same, in the later build | 10%, 6% | 11.5, 15.2; 11.0, 13.2 | 96%, 95% | 34, 33 |
| **and for 4 × lateness² / commit time** | 1.6%, 0.4% | 11.0, 14.5; 11.3, 13.7 | 92%, 89% | 44, 40 |
| and for 16 × that fraction | 5%, 10% | 11.7, 15.2; 11.1, 13.2 | 96%, 96% | 35, 30 |

The healthy times do not tell the last three apart on this machine. We chose by the count, since a far share well above 1% must show in the p99 of a quiet one. The price is about 10 ms while a worker starves.

**A worker says when it is short of slots for calls.** That does not make it late, and a workflow that is bound by `MaxCalls` would otherwise run on one zone's workers alone.

**Woken runs are not sent far on purpose**, though they are less urgent than new ones. It would take a second claim in most entries. And a worker with too much to do is late, and sheds work by that:
at the peak's rate on a crowded machine, with two workers in one zone and one in each of the others, the four used 7.3, 8.4, 8.0 and 7.5 s of CPU.

**With many partitions** the eight that a worker keeps in any case are near ones. Its [tour](many-partitions.md) stays random. If it went to near ones first, a partition's whole crew would be
from one zone, and after their death nobody would come by for a long while.

## The default: spread, or all in one zone

Five partitions on three nodes, four workers of which two are in zone `a`, and 600 bookings a second, with syncs of 1 ms:

| round trip | leaders | p50, p99 | p99 of `announce` | of `second_leg` |
|---|---|---|---|---|
| 2 ms | **spread** | 16.3, 28.5; 15.2, 26.4; 27.1, 69.6 | 29, 28, 66 | 31, 31, 74 |
| | `--leader-zones a` | 16.5, 31.7; 15.0, 24.3; 15.0, 25.1 | 28, 22, 22 | 30, 21, 24 |
| | the second baseline | 25.2, 41.0; 36.9, 86.0; 32.0, 88.1 | 30, 65, 65 | 38, 81, 89 |
| 10 ms | **spread** | 44.5, 71.7; 40.7, 59.4 | 79, 67 | 93, 86 |
| | `--leader-zones a` | 42.5, 62.5; 41.7, 61.7 | 56, 54 | 57, 54 |

In the baseline's last two runs and the third with spread leaders, the generator's own lag had a p99 of 5 to 7 ms, and not 2 to 3. We blame the host.

The time to reserve is the same either way, since it stays in one partition. **A step across partitions is quicker with all leaders in one zone**, by 1 to 10 ms at the p99 with the short round trip, and by 13 to 36 with the long one.
We spread by default all the same: it uses the nodes and workers of every zone, a lost zone interrupts a third of the partitions, and nobody has told us which zone is the good one.
The two were not compared at the peak's rate, which no quiet machine of ours could carry.

## Moving leads

The rule is in `placement/leaders.go`. Health comes first, then the preference, then the load of nodes, and last the number of leads in each zone. No reason is followed at the cost of an earlier one.

- The preference has the balancer's wait and its notion of an ailing node, and none of its own. So whatever makes a node count as ailing also keeps the preference from pulling a lead back to it.
- Zones are evened by the number of their leads. By load, five partitions in three zones would be uneven enough for a hot spot to move a lead.
- With three replicas in three zones, a group has one replica in the preferred zone. So it is the balance of replicas that shares the leads among that zone's nodes.

## A lone booking

`lone.json` with 20 ms between zones, and the generator away from the leader, has a p50 of 54.8 and 56.3 ms in two runs, which is 2.7 and 2.8 round trips, against 107 at the second baseline.
That is with direct links and prefetched keys. Two and a half round trips are the network's, and the other 5 or 6 ms are the machine's, two syncs among them.

## Left out

A leader whose replica moves hands over to any follower, so its lead is outside the preferred zone until the balancer's wait is over. A consumer of a whole queue in several partitions
does not park pops, and has no preference. A worker's far zones are all equally far.
