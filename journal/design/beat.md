# A budget for entries, and one clock for a node

At 80,000 steps a second, sockets, Go's scheduler and the log took about 43 µs of the nodes' 145 for a step. [The pacer](entry-interval.md) also spent each saving in apply
on more entries: a prototype with typed views cost 106 to 124 µs at its own pace, and 54 to 73 with one thread at 3 ms. The aim was 20 µs for these parts.
**We got from 39 to 27 on one partition, and did not reach 20.**

All figures are from 6 cores of a crowded virtual EPYC, with 3 nodes, one partition, and workloads cut to 4 and 7 s. The host alone moved CPU by a quarter and a p99 threefold,
so trust the counts, which are from `perf stat`, more than the times. Each figure is one run. Every audit passed.

## Where it went

For one entry, a leader made 20 context switches and 72 system calls, and each follower 9 and 19. A switch costs 25 µs or more here. Most of the leader's were for
clients' writes. Each woke the poller, and then a second thread for the hand-off to the partition, only to queue a command that waited for the next entry anyway.
No message carried only a commit index under load: `sendAppends` already held those for a tick.

## The design

**A budget** (`partition/pace.go`). A busy leader makes one entry in 3 ms. The old rule holds only for a *ripe* entry, and while a reader waits for its turn on a key.
An entry is ripe with 96 requests or 128 KiB, or once as many requests are unanswered as have lately ever been. That last test finds callers who each wait for their answer.
A fixed interval would cut their throughput, and gain nothing, since no company is coming. An open load passes it about once in 30 entries.

**A beat** (`node/beat`, `partition/beat.go`). A leader whose entries keep waiting for the budget follows the node's clock. The readers of its links, and of clients who send
only what would wait for an entry, then *rest*. At each beat the clock's goroutine reads the resting clients without waiting, and nudges the leaders. Each reads and decodes
its own links, on whatever core is free, and makes its entry. The clock never enters a partition, so a hung one holds up no other. Whatever would wait is handed back to the
reader's own goroutine: memory from the lobby, a large message, an error, or eight beats of silence. The clock stops with its last follower.

Go's poller wakes for every arrival, even if no goroutine reads. **A resting socket is silenced with `SO_RCVLOWAT`**, which a read that may not wait ignores.
So sockets stay in Go's poller with their deadlines, and TLS works above them. Other systems have the budget and the beat, but their sockets' readers do not rest.

A read that need not wait for an entry is *urgent*. One that arrives on a resting connection **waits for up to 3 ms**, and that is the price of the design. The connection
then stays awake for a beat after each such read, so a caller who reads again and again pays once. A line for a turn takes the whole partition off the beat.

**Log writes without a hand-off** (`hosting/logwrite.go`). A replica has two lasting goroutines. The one whose turn asked for a write makes it afterward, and the other is free
for turns. A follower's reader takes the turn, syncs and acknowledges by itself. Nobody polls the network meanwhile, so it does that only if no other replica
of the node is writing, the last sync took under 2 ms, and no reads are being confirmed. If a sync is slow after all, the next tick starts another reader.

## What each part gains

| a second, over three nodes | entries | context switches | system calls | time to reserve p50, p99 in ms |
|---|---|---|---|---|
| `sprint.json` at 3,200, one worker: before | 370 | 14,000 | 40,600 | 13.2, 36 |
| the budget alone | 292 | 14,600 | 43,800 | 14.3, 51 |
| at 1,800, three workers: the budget alone | 305 | 14,700 | 43,900 | 10.6, 18 |
| with the beat and the log writes | 335 | 9,100 | 25,400 | 8.1, 15 |
| `hot.json` at 1,600, with cheaper views: the old pace and writes | 479 | 19,300 | 62,800 | 6.3, 11.5 |
| all three | 348 | 12,000 | 38,400 | 7.3, 13.6 |

The budget alone saves no wake-ups, and costs time. In the second pair the leader's switches fell from 8,300 to 3,500, which is mostly the beat, and a follower's from 3,200 to
2,800, which is the writes. Node CPU fell by 18%. So `hot.json` pays about a millisecond against the old pace. Against the code before the new engine, it had 8.3, 18 and 9.3, 21
where that had 8.9, 27 and 10.4, 30. `scarce.json` had 7.7, 15 and 8.8, 17 against 10.3, 29 and 9.5, 23. With the budget alone, `lone.json` had 85, 89 against 88, 97.

| `keelson bench kv`, puts a second | 1 caller | 32 | 64 | 256 | 4,096 |
|---|---|---|---|---|---|
| the old pace and writes | 930 | 12,800 | 19,800 | 56,300 | 100,000 |
| new, two runs; the second had the buffered pipe | 940, 1,070 | 17,700, 13,500 | 29,100, 28,600 | 67,100, 58,700 | 89,100, 102,400 |

| ms of CPU a second, at 16,000 steps | scheduler and monitor | socket writes | socket reads | log | all |
|---|---|---|---|---|---|
| before | 308 | 68 | 69 | 174 | 619 |
| after | 152 | 80 | 34 | 145 | 411, and about 15 for the clock and the vigil |

What is left is flat. Each of an entry's three syncs takes 2.7 switches and about 135 µs, which is 9 µs a step. Its six or seven writes on the leader each wake another process.
With the wake-ups that those need, we put this design's floor at 21 to 23 µs on that machine.

## Tried, or judged and left

| idea | result |
|---|---|
| beats of 2, 3 and 4 ms | 11,200, 8,600 and 8,700 switches, and then 10,600, 8,800 and 8,100. The p50s were 6.7, 7.8 and 12.8, and then 9.5, 12.2 and 11.0. So 2 ms buys a millisecond or two for about 8% more CPU |
| one thread with its own poller, and readers as coroutines | The prototype saved 14 to 23%, which is about what the beat does. We did not run the two side by side. It had no TLS, and lowered a partition's ceiling. Loops that serve many partitions would also let one blocked read of the disk stop them all. Go's scheduler already gives a few threads to many loops |
| `runtime.Gosched` in the vigil | It woke about two threads for each nap. `goyield` wakes none |
| a buffered pipe for HTTP and gRPC ([patch](../alternatives/buffered-pipe.patch)) | 117 to 194 µs for a put with 512 callers, against 113 to 208 |
| a leader that syncs on its only thread, or sends to its second follower rarely | Each saved 8% in the prototype, and one of them would be needed for 20 µs. Both make a commit wait for particular disks. Not built |

## Wrong guesses

- We first let any ripe entry count against the beat. At full size on a crowded machine, leaders then mostly ran off it: late entries are large, and leaving made the machine more
  crowded. The rule now goes by the rate, and by whether entries queue. At 22,000 steps a second, the time on the beat rose from 47% to 95%.
- A leader judged near workers by how soon their next claim came, and on the beat it sees that up to 3 ms late. Its patience now allows for this.
- The collector took a node for busy by its allocations. Lean followers fell below that and lost their vigil, and Go's monitor took 7% of them. Syncs now count too.

## Next: one log and one link for a node

This was the plan. [One link and one clock](one-link.md) says what became of it.

With four partitions on three nodes, the logs, the scheduler and the monitor are over a third of the CPU, since each group still syncs and sends by itself. On a crowded node even
leaders with small entries follow the clock, so entries are already made together. The rest is not built:

1. **The log.** `replica.Config.WriteLog` is the seam. The clock counts the leaders that it has struck, and the last to end its turn makes one write and one sync for all.
   It waits for a straggler only for a part of a beat, and that one goes into the next write. `logWrites` becomes the node's, with its two goroutines.
2. **The link.** `loop.Send` adds to one buffer for each peer node, which the same last leader flushes before it syncs. The reader on the other side takes each group's turn if that is
   free and has nothing to apply, and otherwise posts. It then makes one write, and sends all acknowledgments together. The test of being alone falls away, and relief stays.
3. **The budget** should then be the node's. Today one partition that leaves the beat rouses all clients, and a client that uses it does not rest. With hundreds of light
   partitions, a leader should stay on a running clock unless its callers wait for their answers.
4. **Many quiet clients** do not rest, since a sweep reads each socket blindly, and at most 256. For thousands, move their sockets to a poller that only the clock asks.
