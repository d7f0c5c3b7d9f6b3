# One queue over many partitions

A queue's jobs live in every partition, and a consumer wants the next one from anywhere. A leader can park a
pop, and even put it in the same entry as the push that feeds it. But a parked pop takes whatever comes until it is [abandoned](abandoned-pops.md).

## Options

**Park a pop at every partition** (`7498e8a`). Quickest, but each parked pop is a promise to take jobs. A
consumer with room for 16 jobs and 333 partitions must either promise more than it can start, so that leases
run out and attempts are used up, or leave partitions unwatched. Room that is promised to an idle partition is
also lost to a busy one.

**Park a count at every partition**, and pop where it says that there are jobs. A count takes nothing, so one
for each queue and partition serves all callers of a driver. It costs a second commit before the job arrives,
and when several processes see the same job, all but one log an empty pop. (That ended with [narrow wake-ups](narrow-wake-ups.md).)

`keelson bench queue`, 15 nodes, 5 partitions, 4 connections, 3 s each, alternating, two rounds. The machine
was shared, with a load of 40 to 50 on 32 cores, so read these as ratios. Latency is from the push to the handler.

| load | parked counts | parked pops |
|---|---|---|
| 2,000 jobs/s, p50 ms | 3.0, 2.9 | 1.6, 1.5 |
| 30,000 jobs/s, p99 ms | 54, 10.1 | 40, 9.6 |
| 4,096 callers, jobs/s | 65,000, 105,000 | 80,000, 93,000 |
| 4,096 callers, p99 ms | 167, 75 | 238, 221 |

## Choice

Counts. Parked pops halve the latency of a quiet queue, but gave no clear gain in rate and a worse tail at full
load, and they do not fit a small consumer on a large cluster. Where only one leader can have the job (one
partition, a namespace with one route, or a pop that names a route) the pop is still parked.

What is left: a pop that is unanswered for two seconds is given up so that other partitions can be tried. It is
then [abandoned](abandoned-pops.md), which costs no job an attempt.
