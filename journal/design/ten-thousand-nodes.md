# What would break first at 10,000 nodes

This is on paper. The most that has run is 999 nodes, on one machine. Take 3,333 partitions at the peak's load, 3,200 bookings a second each, and its four
workers to five partitions, which makes 2,700. Unit costs are from [many-partitions.md](many-partitions.md), [layouts.md](layouts.md) and [placement.md](placement.md).

1. **The bound on nodes.** The 4,097th is refused, since the layout is one value. That one is meant.
2. **The layout.** It is 28 kB for 999 nodes, so 300 to 400 kB here, and each change takes all of it to every node and client: 3 GB or more. A change cost
   6.6 s of CPU at 999 nodes, and would cost ten to a hundred times that. With so many machines, something is always being replaced. *Send differences.*
3. **The controller.** A survey would take 80 s, and 32 moves at once could not keep up with the loss of a zone. Deciding takes 10 ms for 999 nodes, and at least ten times that
   here. *Let the bound grow, and have groups report their own trouble.*
4. **Batches between processes fall to one message.** A leader's entry has some 20 relay messages for 3,332 channels, and its 6,400 claims a second go to any of 2,700 workers.
   So every message is a system call and a wake-up at both ends. That is a constant factor, reached by about 100 partitions. It lies between the 0.11 ms that a
   step costs in full batches and the 1.0 that it cost when entries too were nearly empty, and we have not measured where. Leases stay until each brings about 16 runs a
   second, so a partition would keep 400 or more. *Raise that threshold, so that a worker keeps to a few partitions; then relay through hubs.*
5. **Connections.** Each pair of leaders talks about twice a second, so 11 million links would be open and few would rest for long. A leader would hold 6,700 of them, and up to 2,700 from
   workers' gateways. At 0.4 ms a second for a link that pings, that is up to two cores, more than its bookings take, though quiet links now ping more slowly. When it dies, 3,332 gateways each dial three
   nodes at once. *Hubs again, and a hint of who leads.*
6. **Slots.** There are 16,384, so a partition has five, and can be split twice. Ranges of four and five slots differ in load by a quarter. *More slots, which changes every key.*
7. **Whatever asks every partition.** A `Consume` parks a count in each: 1,000 consumers make 3.3 million, on links that cannot rest. Listing runs, describing a queue and watching a prefix
   are 3,333 requests, and wait for the slowest. A worker's death makes a few others offer themselves to all, which is 3,333 entries each. *Let consumers tour, as workers do.*
8. **Some partition is always without a leader.** If each node fails once a month, a leader is lost every 13 minutes. Only its own runs and the steps that reach it wait, so the p99 holds, but no list or audit
   of a large namespace would get through without a retry.

A busy key is not on the list, since it is no worse in a large cluster. Nor is it better: with the peak's skew and ten million bookings a second, the first truck alone would be wanted dozens of times more often than the 5,000 a second that we have tried.
