# When a leader makes its next entry

An entry costs the same whether it holds one command or a hundred: two sends, three synced writes, two
acknowledgments, and a write to every link and relay channel that has something in it. Each of those wakes a thread.
At 7,500 steps a second, with about two commands in an entry, the nodes used 13 cores, and a leader's loop spent 12% of
its time applying. So the number of entries decides the CPU, and the time between them decides the latency.

All figures are for a shortened `sprint.json` (5 s and 12 s, with the second legs, readers and follower reads of
`peak.json`) on 15 nodes and 32 virtual cores, one run each. The cycle's parts were logged by one leader.

## By the previous commit, or by a delay

*By the commit*: one entry in flight, and the next as soon as that is applied (everything up to `afb23b2`).
*With a delay*: the same, but entries are also 200 µs apart for each request in the last one, up to 2 ms. A lone
client never waits, since its commit takes longer than that.

| bookings/s | pacing | entries/s | node CPU-s for 1,000 steps | disk bytes a step | time to reserve p50, p99 |
|---|---|---|---|---|---|
| 1,500 | commit | 920-960 | 1.75 | 16,900 | 5.5, 10.9 ms |
| 1,500 | delay | 930-940 | 1.72 | 16,700 | 5.4, 10.2 ms |
| 5,000 | commit | 630-830 | 0.55 | 5,000 | 7.2, 18.2 ms |
| 5,000 | delay | 470 | 0.51 | 3,600 | 7.4, 13.1 ms |
| 8,000 | commit | 260 | 0.34 | 2,900 | 21, 47 ms |
| 8,000 | delay | 320 | 0.35 | 3,200 | 17, 33 ms |

The last pair ran on another machine, whose host was crowded. There a cycle was longer than the delay, so the two
are the same design, and the difference shows the noise. The delay is kept: it does nothing at the ends, and in the
middle it saves a quarter of the disk writes for 0.2 ms at the median. At peak it plays no part.

## The same choice on `hot.json` and at peak

Later, with a cheaper `Apply`, we ran it again on the Xeon. *By the commit* is as above; the last commit that has only
that is `afb23b2`, and these runs put it back into newer code, with `gatherTime = 0` and `entriesInFlight = 1`. The delay
now also lets [entries overlap](commit-cycle.md). `hot.json` was cut to phases of 3 s, and `peak.json` to 6 and 8 s with
waits of up to 6 s, so its runs never leave memory. Every audit passed. Each figure is one run.

| file | pacing | node CPU-s for 1,000 steps | time to reserve p50 | p99 |
|---|---|---|---|---|
| `hot.json` | commit | 0.331, 0.334 | 5.3, 5.4 | 12.8, 13.9 |
| | up to 2 ms | 0.281, 0.283 | 6.6, 6.7 | 12.5, 12.1 |
| | **up to 3 ms** | 0.242, 0.241 | 7.0, 7.0 | 16.0, 12.7 |
| `peak.json` | commit | 0.183 | 7.0 | 16.2 |
| | up to 2 ms | 0.172 | 7.8 | 17.5 |
| | **up to 3 ms** | 0.157 | 8.7 | 20.1 |
| | up to 3 ms, one entry in flight | 0.159 | 9.0 | 19.5 |
| `sprint.json`, 4 and 6 s, before followers applied in runs | up to 1.2 ms | 0.180 | 6.4 | 15.4 |
| | up to 2 ms | 0.164 | 7.4 | 14.1 |
| | **up to 3 ms** | 0.145 | 7.6 | 13.5 |

So it is a real trade. Pacing by the commit is 1.7 ms faster at the median, and its p99 was lower in the one run at peak.
The delay of 3 ms takes 14 to 27% less CPU. We keep it, since CPU is over its limit and latency is not, and the tail of a
crowded machine is made of waits for a core. Its price is that a few dozen callers in a closed loop get one answer
each in 3 ms.

## A follower's apply stood in front of its acknowledgment

The first runs at 16,000 bookings a second had a median time to reserve of 0.2 to 1.2 s, with loops that were only
half busy. A follower learns that entry N is committed from the message that brings N+1. It started the write of N+1
and then applied N, so its acknowledgment left after that apply, and the leader then applied N+1 itself. Each cycle
held two applies in a row, and a loop that was half busy was full.

So a follower was made to wait for its write, acknowledge, and apply while the leader does; by now it
[applies in runs](commit-cycle.md). Messages to peers are written at once, and no longer at the end of the loop's turn. Applying became a fifth cheaper in the
same hour, so the runs cannot say how much is due to which: with both, the median was 33 to 58 ms.

## What limits the peak

With a fixed cost F for a cycle and a share u of the loop spent applying, a cycle takes F / (1 - u). At peak F is
about 2.6 ms (1.3 ms to commit, and the rest to answer, relay and read) and u is 0.5. That makes 5 ms a cycle and 110
commands an entry. A booking waits for two cycles, a read, and eight hops between processes. Meanwhile 21 cores
were busy, and 32 to 40 threads were runnable with a quarter of the cores idle: this kernel packs threads onto few
virtual cores. Shorter cycles would need CPU that is not there, so the way on is a cheaper apply and fewer wake-ups.

Two cheaper passes over `Apply` later, `sprint.json` has a p99 of 20 to 23 ms at that rate, and `peak.json` of 73 to 82. What
is different at peak is that a run has left memory by the time it wakes. The profile of all 15 nodes in its measured phase:

| | share of the nodes' CPU |
|---|---|
| `Apply`, on the loops | 50% |
| of that, reads by key from Pebble | 17%, of which 10 in fetching blocks |
| of that, writes to the store's memory | 11% |
| flushes and compactions | 11% |
| system calls on sockets | 8% |
| allocation, wherever it happens | 10% |

Not tried yet, in the order that we would: taking those reads off the loop, by keeping waiting runs in memory or by
fetching a signal's run while its entry is being committed; answering a remote step without a second request;
smaller blocks. A profile-guided build and huge pages [were tried later](commit-cycle.md).

## Tried at peak

- **System calls that the Go scheduler does not see** (`transport/bare_linux.go`). Kept. A write that wakes a peer
  takes long enough for the scheduler to hand the caller's processor to another thread. In two alternating pairs of
  runs, p99 fell from 28.2 to 25.3 ms and from 24.4 to 21.9, and the worst from 66 to 52 and from 62 to 44. CPU was the
  same within the noise.
- **Fewer threads for each process.** Kept, for nodes that share a machine (`dev.NodeEnvironment`). When all
  processes had 2 threads and not 32, node CPU fell from 0.163 to 0.141 s for 1,000 steps. At 5,000 bookings a second
  it fell from 0.57 to 0.51, and p99 was no better (13.1 against 12.0 ms).
- **Slowing Go's `sysmon`** with timer slack. That thread wakes 5,000 times a second in a node that is often idle, and
  took 15% of the nodes' CPU at 4,000 bookings a second. At peak, three runs with it had a p99 of 82 to 85 ms, and two
  without had 71 and 95. It also needs a privilege.
- **Huge pages for the heap.** Node CPU was 0.143 and 0.153 against 0.195 in the run between them, but p99 was 500 and
  132 ms against 71. The likely cause is the first touch of each page; that was not confirmed.
- **Clients that gather for 500 or 700 µs**, and not 200. No gain in two runs.

## Wrong guesses

The prototypes put the nodes at 10 cores and one commit's p99 at 2 to 4 ms, and the first guess was that system calls
would be the cost at peak. They are at light load. At peak, applying is more than half of the nodes' CPU.
