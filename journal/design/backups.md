# Backups

Each partition can be copied at any index. The difficulty is to choose indexes that belong together. If a site's copy has a step's
effects and its home's copy has not sent the step, the restored run sends it again, under a number that the site may or may not have seen.
If home's has the outcome and the site's lacks the effects, they are lost.

## Every way that one partition can affect another

- Relay messages: remote steps and their outcomes, sent effects, children, dead letters, and the permits of limits.
- Their acknowledgments, which let the sender forget them.
- A worker, which is told of a step's outcome when the site has committed it, before home has logged it.
- A visit, whose attempts go from the worker straight to the site.
- A step that reads a key in one partition, and whose run then writes in another.
- Any client that writes here because of an answer from there, or tells another client to.

The design had an epoch on relay messages and their acknowledgments, and a partition would checkpoint before it applied a newer one. That
needs no pause, but covers only the first two. For the rest, every answer and request would have to carry the epoch, in every SDK and over
plain HTTP, and two clients that talk to each other would still get round it. We did not build it.

## A pause, and a check

A cut in real time covers all of them at once, including those that nobody has thought of.

1. A node tells every leader to **pause**: to make no entry for 50 ms. Each answers at once with its term, and the index of its last entry.
2. When all have answered, it tells each to log the **cut**, if its last entry is still that one. That ends the pause.
3. The backup is good if every cut commits. If not, the node rests, and tries again with twice the pause.

Let T be any instant between the last answer of round 1 and the first order of round 2. Take a partition whose cut has committed. All
before the cut in its log was there when the leader answered, so it was made before T. The cut itself carries no command or message, and was
made after T, and so was all that follows it, by this leader or a later one. So nothing that is left out of the backup had been shown to anyone
when all that is in it had already been made.

The argument uses no clock, and not even the pause, which only makes the check likely to pass. So there is nothing to release, and no lock
between two backups. An order that is late or repeated fails the check. A deposed leader passes it, and its cut never commits. Nothing is
logged in round 1, so the pause is one round trip and no commit. Between backups, it costs a few comparisons for each entry and one for each request.

Our first sketch had the leader remember who had paused it. But a gateway sends a call again when a link breaks. A late copy of the
first order would have renewed a pause that had run out, with entries in between. Naming the last entry closes that, and needs no state.

**Splits.** The layout is read before and after. If it has the same partitions, no fork lies in between. If a split is in the layout
and not yet in the log, its child has no leader, and the attempt waits. A half that is still sweeping goes on with that after a restore.

## The copy

It is a checkpoint at the cut's entry, as for a [fork](splits.md). To flush exactly there, a replica must stop applying until its last
flush has ended. On a follower that costs nothing but stale reads, which go to the leader meanwhile. So all followers make one, and the leader
none. The second copy is what lets a transfer survive a node.

A copy lasts 30 s from when it was last asked for. A connection that holds it would have been simpler, but a frozen command keeps its connections.

A snapshot is verified by its sender. A backup is verified by the command, after the transfer, with the same code. That takes the work off the
cluster, and one check then covers the node's disk and the network. The SHA-256s are taken afterwards, of what was verified.

Each backup is whole. Reusing an earlier one's files would work only from the same follower, whose files would have to be hashed on the node.

## Restoring is founding

Copies are staged on empty nodes, where they commit nobody. Then the nodes are founded as by `cluster init`. But a founding that breaks
off must be begun again on emptied folders, and a restore is run in an emergency. So a node makes replicas of what it has staged *whenever* it
becomes a member: when told to, when a peer calls it, or at a restart. One node with the new identity is then enough for all to finish.
A member that is founded late is no worse than an [old disk](old-disks.md), since it has no witness.

Each log goes on from the cut's term and index, and log time from its stamp, so to the views a restore is a long outage. What differs is
that the old cluster went on, and the world remembers. Its clients are kept out by the new id. But a fencing token that an outside system has
seen, or a version that an HTTP client holds, would be given out again. Adding a constant to the counter fails when one backup is restored twice.
So it leaps to the time in microseconds, which [no counter is ever ahead of](two-histories.md#counters). Stream offsets cannot leap, since they have no gaps.

Tokens are carried over, or no program could connect until each had a new one. The price is that a later revocation is undone.

## How it is tested

The trial on real processes takes a backup half-way through 2,365 bookings, lets the old cluster go on, kills it, restores to another
number of nodes, and runs the benchmark's audit. All that was acknowledged before the backup's time counts as evidence.

**At first it could not fail.** With the pause and the check taken out, it passed five times in five: on one machine the orders arrive closer
together than a step can cross. Now the node that cuts is 30 ms from one leader. It then failed five times in five, with bookings stuck for
good, events lost or doubled, and once a truck's capacity wrong. The test of clients' own sequences also failed five times in five.

A rougher form of that trial was run 42 times, and is not kept. Nodes were killed, and partitions split and drained, while the backup was taken: 41 of the cuts
fell within a split or a move. The restore's command was then killed six times, each time with a random part of its nodes. Every audit passed.

The simulator makes cuts under all of its faults, with orders that straggle. It holds each to the argument's conclusion, over every call that any
process made: nothing inside was sent after anything outside was heard of. `make mutants` takes the check out, and the first seed fails.
In 600 seeds, 823 cuts were made and held, and 2,269 attempts were refused. The simulator does not restore.

## Measured

[backup.md](../runs/costs-to-format-5.md#backups) has the table. Each of its two runs took five backups, 30 s apart, on a noisy machine. Of the
p99s of single seconds, in milliseconds:

| the command | during backups: median, ninth decile, worst | between them |
|---|---|---|
| as it is | 20.6, 32.3, 48.6 | 14.7, 22.9, 70.1 |
| at idle priority, writing to memory | 18.8, 26.9, 123.9 | 16.6, 24.4, 97.8 |

The second is the nearest that we came to a machine of its own, and its backups took 12 to 27 s. The 123.9 came four seconds into a transfer, and we do not know
its cause. A backup takes twice as long when chance has both partitions read from one node. Nothing was measured at the full peak.
