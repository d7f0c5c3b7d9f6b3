# Idle workers

Two workers with nothing to do took a cluster of 999 nodes and 333 partitions from under 2 cores to between 6 and 7, on a virtual machine with 8 EPYC cores. Each renewed a lease in every
partition once a second, and a group [rests](idle-groups.md) only after half a second without an entry. `tidewell scale` now measures this.

## Options

Only the last was built.

- **No lease while idle**, and a waiting read in its place. The first run would pay for a read, an opening and a claim, and [the tour](many-partitions.md) would need another way to count a crew.
- **A long lease that the worker counts on**, with the claim's answer saying how much is left. It saves a commit, but changes the rule that [fencing](fencing.md) stands on.
- **A lease that dozes.** A renewal may ask for 30 s more, which the partition grants only to a lease without runs. The worker counts none of that, so its rule is as it was: no step's code starts
  more than 3 s after a renewal was sent. A claim that takes a run ends the doze, and the worker renews at once.

A lease dozes after five renewals without a run. A Go worker's is also opened so, or every visit of a tour would keep a group awake for five seconds. The renewals and the ends of the claims'
waits fall on the partition's own moment, so a group wakes once in 30 s however many workers it has.

**The price** is one more commit before the first step of a run that finds its worker dozing. And a run's description says that its workflow is served for up to 33 s after the last idle worker was killed.

## Dead workers

- A lease that holds runs never dozes, so they move on as soon as they did.
- A frozen worker's waiting claim can take a run until its connection is given up, 1.8 s later. A full lease from there would have been slower than before. So a roused lease has one second left,
  unless its last renewal gives it more. A live worker that misses that second has begun no step, and loses only time.
- Three dead workers' leases would pass for a full crew, and keep others away for half a minute. So a dozing lease counts only while it has a claim waiting. The leader knows that, and
  writes it into any entry that counts a crew. Claims end 100 ms after the renewals, so that they are there to be seen.

## What we missed at first

- A lease that is opened for the new half of a split, just before that exists, lands in the old one. Only its renewals tell the worker to open another, so dozing would have left the new half
  without workers for 30 s. Such a lease now stays awake.
- The test that a claim does not shorten what a worker counts on could not fail: its leader was so new that it kept every lease. Planting the bug showed that.

## Measured

[benchmarks.md](../runs/benchmarks-to-format-5.md#999-nodes) has the idle figures. Two workers now add 0.4 to 0.9 cores, where they added 4.3 to 5.0. We have not profiled what is left: eleven groups still wake each second,
and a link with a waiting claim still has pings. With 20 workers, their tours wake 20 more.

The same machine, in turn. It is noisy, and every audit passed.

| | before | after |
|---|---|---|
| each partition's next run after the idle time: the median, ms | 10.8, 14.2, 38.5 | 6.8, 15.4, 7.8 |
| `sprint.json`, one partition, 3,200 a second: p99, ms | 10.6, 11.1, 9.8, 11.1, 11.3, 10.8 | 10.8, 9.5, 22.3, 14.1, 11.8, 26.5 |
| the nodes' CPU for 1,000 steps, s | 0.094, 0.095, 0.088, 0.096, 0.101, 0.090 | 0.090, 0.086, 0.113, 0.108, 0.106, 0.113 |
| the load generator's, which did not change | 0.037, 0.038, 0.036, 0.038, 0.040, 0.036 | 0.036, 0.035, 0.043, 0.041, 0.042, 0.044 |
| `spread.json`, 100 partitions and nodes, 20 workers: p99, ms | 19, 34 | 72, 32 |
| 100 partitions on 15 nodes, 20 bookings a second, one of 4 workers killed: p50, ms | 2.4, 2.6 | 2.9, 3.2 |
| the slowest there | 9.8, 8.5 | 5.5, 14.0 |

`sprint.json` was worse afterwards in four pairs of six. The load generator's own CPU rose and fell with it, and a busy lease never dozes, so we take that for the host. But these runs do not
prove it: that needs a quiet machine.

The killed worker held up no booking in either, so those runs say nothing of taking over. `TestADozeKeepsNoRunWithADeadWorker` does. The simulator's workers doze at random: 150 seeds passed, in which 1,755 leases
were roused past their end. So did 90 s of `make chaos`.
