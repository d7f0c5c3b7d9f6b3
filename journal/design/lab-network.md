# The lab's network

**The problem.** On loopback a round trip takes some microseconds, so the benchmark could not see that a reservation takes eight of them.
Users run in three zones. We needed delays between processes on one machine, on kernels that have no netem, and they had to hold for
connections that do not exist yet: clients will dial leaders directly, and nodes will forward through third nodes.

**The choice.** Every connection has a node at its accepting end, so that node delays both directions (`internal/lab/cluster/delay`, built into `faultynode`).

- It learns who dialed from the socket. Nodes dial from a loopback address that names their zone. For any other source, the kernel gives the inode of the
  dialer's socket, and the node looks for that among the open files of the processes that the benchmark has listed as clients. So workers, in any language, use the SDK as it is.
- Each direction is a queue of at most 4 MiB, whose bytes have a time at which they may leave. The goroutine at its far end waits on a kernel timer, because
  Go's own can be a millisecond late. A connection without delay stays a plain socket.
- Package `transport` writes to a real socket from the sender's goroutine. The queue offers the same, or nodes would have taken a slower path than in production.
- A node that only has delays does without the disk that can lose power, which reads before every write.

Two other ways were considered, and not built. A dialer in each client would have made the workers differ from a user's, once for each language. A relay process
would have kept the cost out of the nodes. But it adds a read and a write to every message, and it accepts connections for a node that is dead, where clients count on a refusal.

**How exact it is.** `BenchmarkRoundTrip` and `BenchmarkSync`, on the Xeon, three runs each. The machine was overloaded (load averages of 50 to 200 on 32 cores), so they
ran at a raised priority.

| asked for | median, at first | median, now |
|---|---|---|
| a round trip of 2 ms | 2.24 to 2.26 ms | 2.05 to 2.06 ms |
| a round trip of 20 ms | 20.33 to 20.37 ms | 20.07 to 20.08 ms |
| 1 ms more for a sync | not measured | 1.02 to 1.04 ms (the mean) |

Our wrong guess was that a kernel timer would be exact enough by itself. Each direction was about 0.12 ms late. Each node now keeps a running median of how late its timers wake it,
and sets them that much sooner, by 0.2 ms at most. The p99 of the 2 ms round trip was between 2.4 and 5.1 ms, before and after; it has not been measured on a quiet machine.
One connection echoed 350 to 380 MB a second through a round trip of 2 ms.

**What it costs.** One run each with `--secure`, at 16,000 steps a second on 6 nodes with 2 partitions, on the same overloaded machine: the nodes used 0.178 s of CPU for 1,000 steps
with no network, and 0.189 with a round trip of 0.002 ms, which puts the queues in every path and changes nothing else. The median time to reserve was 13.8 and 13.7 ms.
It has not been measured at the peak rate.

**What it showed.** Median times to reserve, from one run each, before any work on the path:

| run | ms |
|---|---|
| `lone.json` | 168, or 8.4 round trips |
| the same with `zone_round_trip_ms: 20` instead, and the generator outside the leader's zone | 104, or 5.2 |
| the same with only `sync_ms: 20`, at 2 bookings a second | 63 |
| `zones.json` with short waits and 20,000 trucks, at 16,000 steps a second on 6 nodes | 25, with a p99 of 43; and 49 when the load average was twice as high |

We had expected two syncs in the third row, and it has three: `take` has one, and `reserve` two. The fault `slow_disk` on all nodes, which is other code, gave the same.
So the swap seems to wait for the sync of some entry before it. We have not looked for which.

**Where it differs from a network.** Bytes that a node has sent and that are still in its queue are lost if it is killed, and held if it is paused. The close of a
killed node's sockets, and the refusal of a dial, arrive at once. There is no jitter, and no limit on bandwidth but the queue's size.
