# The Raft loop

`internal/core/replica` wraps etcd's raft library. It has to be cheap for each entry (a partition logs 500 to 1,500
a second, of about 10 kB), fail over quickly without being jumpy, and run unchanged inside a simulator.
Snapshots, time and old disks have their own entries.

## No goroutine of its own

A replica is a `RawNode` with asynchronous storage writes, driven by one loop: some calls, then `Advance`. Disk
work goes through `Host.Go`. The leader sends an entry while it writes it. There is one log write at a time, and
what arrives meanwhile shares the next. Acknowledgments and votes wait in a queue for the write behind them.
Applying happens on the loop, at most 1 MiB or 5 ms for each `Advance`, so a long replay still ticks.

Time-outs count ticks instead of reading a clock. A process that was paused for ten seconds sees one tick, and
blames neither its peers nor its disk.

## Messages for each entry

The library follows every commit with an empty append to each follower, which is answered. We hold an empty
append until the next tick (20 ms), and drop it if an entry comes first. Both ways, with `BenchmarkEntry`: three
replicas in one process, real files, 1,000 entries a second of 10 kB, three alternating runs on a very busy
machine. Messages were counted in the simulation.

| | messages an entry | allocations | CPU an entry, all three | p50 commit |
|---|---|---|---|---|
| as the library sends | 6.94 | 279-283 | 568-618 µs | 0.48-0.62 ms |
| empty appends held | 4.00 | 225-227 | 560-632 µs | 0.58-0.72 ms |

We expected less CPU and saw none, and the median was about 0.1 ms worse in all three pairs, for a reason that we
did not find. In this benchmark a message is a channel send. Between processes it is a write, a read and a
wake-up, so we kept the hold; that was not measured here. It is one condition in `sendAppends`. In the profile,
36% of the CPU was the log's write and sync, and 16% was `Advance`.

333 idle groups of three, each replica with its own goroutine and ticker and no sockets, took 0.8 cores
(`BenchmarkIdle`).

## Failover

Heartbeats are 100 ms apart and the election time-out is 0.6 to 1.2 s. A broken connection skips the wait: the
followers forget the leader and campaign in turns 60 ms apart. That is safe to do on a mere hint, since a
follower that still hears the leader ignores a pre-vote. Simulated time until a new leader serves, in 20 runs
each with groups of 3 and 5 under load:

| the leader is | mean | worst |
|---|---|---|
| killed | 16 ms | 62 ms |
| paused, or cut off | 767 ms | 1,145 ms |
| asked to hand over | 5 ms | 6 ms |
| on a stalled disk | 2,500 ms | 2,510 ms |

A hundred pauses of 300 ms, on any member, cause no election.

Raft keeps a leader whose disk hangs, because heartbeats need no disk. So after 2.5 s the replica hands over, and
after 3.5 s it falls silent. A slow flush starts that count only once it holds up applying: until then it harms
nobody, and a busy disk would cost needless elections.

## Members

A change logs the whole new table. A member id is the table's version and the node, so ids cannot repeat and any
id can be routed to. A newcomer is a learner. When it has caught up, a joint table puts it in the old voter's place.
We first removed the old voter and then seated the new; [moves.md](moves.md) says why that changed.

## Digests

While the state changes, the leader logs a marker every 5 s, and each replica sends the others its store's digest
there. Any difference is logged and shown in the status. A replica that a majority outvotes stops, sets its
folder aside and is rebuilt. A replica built from a snapshot has its source's digest, so it is no independent
witness for what happened before that snapshot.

## The simulation

`internal/lab/simulation/virtual` runs the real replica, log and store in virtual time. `TestChaos` strikes 60 times in a run:
kills, power cuts (also of all nodes, and in the middle of a sync), pauses, cuts, lost, repeated and late messages,
slow, stalled and failing disks; and on a fixed minority, wiped, rewound and damaged disks and wrong clocks. Every
apply, lead and barrier is checked as it happens, and in the end the group must be whole again.
`go test ./internal/core/replica -run Chaos -seed N -seeds 1` replays one run.

It found these. None gave a wrong answer; each left a group or a member stuck for good.

1. **A leader that needed a snapshot to commit never sent one.** Offers began only once the Machine was told to
   lead, which needs a commit in the new term, which needed the follower that was behind. (2 of the first 16 seeds.)
2. **A digest mismatch took out a second member during a rebuild.** An early store hashed the replica's own row,
   so digests differed by accident. The new learner had its source's digest, the two outvoted the third node, and
   that left no quorum. Now nobody stops itself while a member is being replaced or moved.
3. **A dropped learner followed its leader for ever.** Raft never times a learner out, so it never asked whether it
   was still a member. The replica now notes heartbeats itself.
4. **Replicas waited for a log that no longer existed**, after its holder's disk was wiped.
5. **The best log was on a learner**, which cannot be elected (1 seed in 2,400). Both are in `old-disks.md`.
6. **A learner that applied its own removal did not notice**, because it looked for a *newer* table without it
   (12 seeds in 4,800, once the fix for 5 had changed the timing).
7. **A sound replica gave up its seat**, and then a minority of lost disks was one too many (1 seed in 6,000; also
   in `old-disks.md`).

It missed the one bug that could lose a write. Writing the proof in `old-disks.md` found that.

We planted 20 bugs, one at a time: acknowledging before the sync, a read without ReadIndex, an old disk that votes,
no floor, a vote not spent, no pin on the log during a snapshot, trusting the fastest clock, and so on. The tests
caught 16. The other four (witness kept during doubt, vote requests before the sync, no check of a snapshot before it
is offered, bug 6) got new or sharper tests, and are caught now. The 40 default seeds of `TestChaos` alone caught
only 8, which is why each rule also has a story of its own.

One seed did not at first give one run. Pebble compacts, deletes files and reads table statistics on goroutines of
its own, which changed how many chunks a snapshot had and which file a fault hit. `store.Options.Repeatable` turns
that off, so `TestChaos` runs without compactions; the story tests keep them. A power cut keeps all unsynced data
or none, because Pebble's `CrashClone` picks a part in map order. Torn writes are left to the tests of the log and
the store.
