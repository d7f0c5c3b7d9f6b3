# Direct links to leaders

## The problem

With 20 ms added to each round trip, a lone reservation took 8.2 of them. Three were between a gateway and a leader. A client must still be given one
address, and must still work where it cannot reach the other nodes.

## What was built

**A direct link is an ordinary client connection**, to the node that leads. Each answer names that node, and the driver dials it in the background once it has
used it a little. So tokens, revocation, TLS, the budget for clients' memory, fair shares, abandoned pops and the check of group positions needed no new code.
A client has one link for each node, and not one for each partition. Within a node, the gateway now gives calls to a replica through a queue, and not a pipe, so nothing is
encoded twice. [The protocol](../../docs/protocol.md#1-the-connection) has the rules, and `driver/path.go` has the choice of a link.

`lone.json` then took 5.3 round trips at the median. With claims that bring their keys it takes 4.1, and 6.0 with `--one-connection`.

The other design was a link that only a leader grants, as between nodes. We did not build it, since it needs all of those checks a second time. Its one advantage
is that the goroutine which reads the socket can enter the leader's loop, and we measured that by itself, below.

## Failover was slower, three times over

The gaps are those of `tidewell bench` on 6 nodes with 2 partitions, on 8 cores.

1. **The main link's gateway has not been watching the leader.** Its link rests while clients go round it, so a client that gives up on a frozen leader would wait
   as long again there. We saw this coming: a call says which node it suspects, and the gateway drops a quiet link to that one. It does so only once in 10 s, or a leader that is merely slow would never get to answer.
2. **A leader that is cut off from its peers still hears its clients.** Raft can take 1.2 s to step it down, and the first version had a gap of 1,830 ms, against 1,053 before.
   Such a leader now refuses direct calls after 600 ms. That version could also make the very link that had just refused a call its main one.
3. **A client whose main node was that leader stayed for 1.5 s**, in three cuts of eight. Before, all of its work had stopped, and it left after a second. Now its other
   partitions went on, and sent it work whose hints the old leader still answered, which looked like health. So the node now warns its clients.

After that, in two runs each of 12 cuts and pauses of a leader, in turn, the gap's median was 723 ms against the second baseline's 807, and its worst 1,193 against 1,423.
In one run each, 999 nodes idled at 1.89 cores after use, against 1.98, and at 1.79 against 1.90 with two idle workers.

## Measured and dropped

The virtual machine lost up to a quarter of its time to other guests, and whole runs differed fourfold. So a passing patch switched between the variants every 3 s within one
run, on 3 nodes with 2 partitions and 2 workers. Each figure is the median over a variant's phases. Writes count all of the workers' write calls.

**The reader of a direct link enters the leader's loop itself** (`4224994`), which saves a goroutine's wake-up for each batch. At 2,400 bookings a second, the nodes took 2.48 cores
against 2.57 in one pair of variants, and 2.59 against 2.64 in another, with six or seven phases each. That is within the noise. And one partition's stalled disk would hold up a client's
calls to all others on that node.

**A second buffer for calls in a hurry** ([why it was made](reserving-sooner.md); `312f4f9` still has it). At 3,200 bookings a second, with 12 to 14 phases each:

| a busy connection gathers for | time to reserve p50, p99 in ms | nodes' cores | workers' cores | workers' writes a second |
|---|---|---|---|---|
| 600 µs, or 1.5 ms behind the second buffer | 5.2, 11.1 | 2.83 | 1.47 | 10,400 |
| **600 µs** | 5.3, 10.8 | 2.92 | 1.46 | 12,100 |
| 200 µs | 5.3, 10.9 | 2.90 | 1.48 | 14,400 |
| 200 µs, and it yields before its first write | 5.4, 12.9 | 2.98 | 1.48 | 9,000 |
| not at all | 5.0, 9.8 | 2.82 | 1.46 | 16,500 |

Only the writes differ by more than the noise, so the buffer is gone. We had expected 200 µs to win. In time slowed tenfold, its p50 was 106.5 ms against 107.0, and the second buffer's 105.0.
For 40,000 puts a second on two connections it did take 0.3 ms off the median, but for about 30% more CPU in the client and 12 to 16% more in the nodes, in two runs of three, and a little less in the third. So the time stays at 600 µs.
Not gathering deserves another look on a quiet machine at the full rate, where writes cost more than they did here.

## A crowd of clients

Gateways used to gather many clients' calls for a leader, and to write their answers. Now the leader's node does that. Here 400 clients put keys into one partition on 3 nodes, in three runs each. CPU is in seconds for a run.

| | at 20,000 a second: leader's CPU | all nodes' | puts a second with 800 callers |
|---|---|---|---|
| through gateways | 11.4 to 11.8 | 28.0 to 29.7 | 57,900 to 60,000 |
| direct, and the leader's loop writes to every socket (`728e27b`) | 14.0 to 14.2 | 23.4 to 24.2 | 51,900 to 57,200 |
| **direct, and it leaves all but 8 to goroutines** | 15.2 to 15.4 | 24.8 to 25.4 | 56,500 to 59,600 |

So the cluster spends less, and the leader's node a third more. A cluster with very many light clients and few partitions may be better off with `KEELSON_ONE_CONNECTION=1`.
