# The collector's share of a node's memory

## The problem

A step cost the nodes 102 µs at their capacity and 143 at three times that load. The collector's part went from 18 to 42. A cycle costs by what is live, and a node
that is behind has more of that, and allocates faster. It also refuses clients, and a refusal of one with about 100 calls under way counted as a flood: the runtime's goal
came down to a third of the heap, however much memory was free, and the loops helped with the marking. Cold nodes of 1,536 MB went from 0.1 cores of collecting to between 0.6 and 1.8 in a backlog.

## What was built

- A refusal does not tighten the collector. A shortage of the clients' memory, a large entry that is not admitted, and an entry that uses up its budget still do.
- A node may let a *share* of garbage gather on top of the usual (`collector/share.go`): none at 512 MiB, and 384 MiB from 1.5 to 4 GiB. It shrinks so that the heap stays under 70% of the memory.
- It is used only where cycles would come less than 4 s apart. A lightly loaded node, as in `keelson dev`, so takes no more memory than before.
- Each of the runtime's goals moves away by 1.5 shares, the tight one too. So a flood is still bounded by the runtime, and a mild one meets no assists.

| option | verdict |
|---|---|
| 512 MiB of garbage for every busy node | A prototype: −6% and −2% of the CPU below capacity, and an episode of 33 s for 46. It costs each node 400 MB at any load. |
| Tighten only past half of the memory, as of the collector's last look | The same prototype. That look is what comes too late in a flood. Its wider goal was also undone by the first cycle. |
| An eighth of the memory | Not built. A node of 1,536 MB would have had 192 MiB, where it already had 128 or a third of its heap. |
| A larger ballast | Not built. It would also move an idle node's goal, and cannot shrink as the live heap grows. |

## By itself

One node on two cores, under `flood`, beside `keelson bench kv --rate 1000`, for 7 s. **Each is one run on a machine that was several times overbooked**, so trust the counts
and the memory, and not the latencies. No workflow runs here, so the window of steps plays no part.

| flood | cycles before, after | peak memory, MB | the other client's p99, ms |
|---|---|---|---|
| `puts`, 200 clients | 36, 13 | 592, 1,043 | 1,210, 384 |
| the same at 512 MiB | 49, 65, for 614,000 and 851,000 calls | 304, 286 | 498, 380 |
| `padded`, 200 | 15, 7 | 377, 795 | 221, 70 |
| `trickle`, 300, twice | 18 and 17, 12 and 14 | 400 and 429, 729 and 817 | 360 and 153, 598 and 73 |

A scaled `cold-stall.json`, with 400,000 sleepers, had only 130 MB live and spent 1% on collecting before the change. So it cannot show the cold node's trouble, and `cold.json` has yet to.

## Half of a large frame

Such connections keep the clients' memory short, so the collector stayed tight. Every 2 s the stalled ones are closed, and each that is let in had a new buffer of 4 MiB
cleared, faulted in, and later collected. The cycles came in bursts, 30 ms apart, with assists. On a quieter machine, with 300 of them, the other client's p99 and p99.9 were 15 and 46 ms, against 10 and 17 undisturbed,
and 8 and 19 with `GOGC=200`, which never tightens. So the collector is one cause. We could not get the tenfold p99 to stand out from the machine's own noise.

We guessed that the share would end those cycles, and it took away only a quarter, for 350 MB more. So the garbage itself went too: the buffer of a message
that was never finished goes to the next one of about its size (`transport/unfinished.go`). In one run of 6 s, that left 7 cycles and a peak of 316 MB.
A crowd that varies its sizes, or uses HTTP, still makes garbage.

## A node that is behind, at its limit

Six machines of eight cores ran 81,000 steps a second over five million sleepers, with nine replicas and 1,536 MiB for each node. Once a zone's loss had put them behind,
they did 40,000 to 60,000 and never recovered. The hosts stole up to 37% of the time. The late profiles are of 6 s, about 50 s after all nodes had then been restarted.

| nodes | live MiB, without the ballast | dedicated marking, % of the CPU | assists | write barrier | idle marking |
|---|---|---|---|---|---|
| all six, keeping up | at most about 550 to 750 | 2 to 4 | 0.2 | 1 to 2 | under 1 |
| three, late | 645 to 695 | 2 to 6 | under 0.5 | 1 | 1 to 5 |
| the other three, late | 990 to 1,065 | 17 to 18 | 5 to 15 | 6 to 7 | 0.2 to 2.5 |

- **The cost is real, and the limit causes it.** The runtime's goal stayed at 1,100 to 1,300 MiB with the ballast, whether the collector was tight or not. It often was, probably for entries that
  waited to be admitted. A backlog adds about 400 MiB of live data, so the room for garbage falls from about 500 MiB to 200. Allocation rises from 250 to 470 MiB a second, and cycles from 0.5 to 2.2.
- **No one thing is to blame.** Of what a backlog adds, changed rows and their tables are about 100 MiB, and what cold reads hold about 80. The rest is flushes, relayed messages, calls and buffers.
  The largest allocators are Pebble's blocks (8 to 15%), rows (8%), copies of values and calls (6%), and the transport's buffers (10%).
- **Marking is mostly of large objects with pointers**, three times as much as of small ones. A profile does not name them. The likely ones are the tables of changed rows, which point to
  over 700,000 rows, and 60 MiB of Pebble's iterators.
- **The catalog took 21 bytes for a sleeper**, as elsewhere. The 160 MiB that we first took for it are the row cache, at its budget.

The check of [BH1](../bugs/BH1-a-backlog-left-no-room-for-garbage.md) overloaded one node. In one run each, that had room for 81 MiB of garbage at 512 MiB and collected 53 times in 10 s, against 588 MiB and 8 times at 3 GiB.

### Every other cycle was for nothing

Near the limit the runtime begins a cycle before ours is due. Ours then came due while that one marked, or before its garbage was swept, and followed it at once.
Now none is started while the runtime marks, which its count of pauses shows, and no more counts as garbage than has been allocated since.

This is `cold-stall.json` on three nodes with nine partitions and whole caches, at 4,000 bookings a second on six cores, traced with `GODEBUG=gctrace=1`. **Each is one run on a machine that was
several times overbooked, and whose disk stalled.** None drained in time, so only the counts mean anything. The first two were stopped during their audits,
and the third failed only for its unfinished bookings.

| | cycles of three nodes in 2 min | those that followed the runtime's with under 100 MiB of garbage | MiB allocated for a cycle | most live MiB, without the ballast | most resident MB that was sampled |
|---|---|---|---|---|---|
| 1,536 MiB, before | 96 | 42 | 305 to 320 | 971 | 1,332 |
| 1,536 MiB, after | 96 | 2 | 364 to 397 | 914 | 1,390 |
| 3,072 MiB, after | 52 | 2 | 782 to 921 | 1,347 | 2,590 |

### What stands in the way

That change does nothing for the three worst nodes above. With so much live, our cycle is never due, and their profiles show none.

- **The limit cannot rise.** It leaves 64 MiB for the ground ahead of the heap, which would be a third more room. But one node already reached 1,447 of its 1,536 MiB.
- **The live data would have to shrink.** No budget gives way as the heap nears its limit, and the caches stay full. Smaller ones would mean more reads, just when a node is behind. That was not tried.
- **The collector may not be all of it.** Three of the six nodes spent little on it, and the run was not repeated with more memory. That run would settle it.
