# Finding the leader, and founding a cluster

A client has one main connection, to any node ([direct links](direct-links.md) came later). That node must get each call to a leader that may die, freeze or be cut
off at any moment, and must never let the client believe "not applied" of a call that may have been. These choices
were reasoned; the alternatives were not built.

## A link is granted only by the leader

The usual way is a redirect: send to a guess, get "not leader, try there", and remember the hint. It needs a rule for
stale hints, a time-out on each call for a leader that is frozen, and a way to keep 40,000 waiting calls from being
sent to one wrong guess after another.

Here a connection between nodes is for one partition, and a replica accepts it only while it leads. The gateway asks
all of the partition's nodes at once. Each holds the request for up to a second, so the new leader answers the moment
it is elected, and nobody polls. A leader that is deposed closes its links, and one that is frozen falls silent on
them. All three cases end the same way: the link is gone, the gateway seeks another, and sends again what is
unanswered. It marks those answers as `resent`, so that the client knows of the doubt. Stale reads use a second kind of
link, which followers grant first.

The price is a connection for each pair of a gateway and a partition that it has traffic for, each with its own
pings. With hundreds of partitions that was too much, and now [a link without calls rests](many-partitions.md).

**What it missed.** Pings come from the connection and not from the replica's loop, so a leader whose loop hung in a
disk read kept its links. A watchdog now closes them ([bugs.md](../bugs/bugs.md)).

## The directory is a partition

The layout is one key in one more partition, changed by compare-and-swap and watched by that partition's own nodes, which
[pass it on](layouts.md). So the directory needed no state machine, snapshot or protocol of its own. Settings that change what an entry means reach the views
through each partition's own log, so that replicas change at the same index.

## The slot is the last part of a key

With the slot first, a range could be split off with one range delete. But a prefix scan would have to visit
thousands of slots, and the agendas, which must be in time order across slots, would need another rule anyway. So
every key ends with its slot. A split will have to hide and then sweep the other half's rows, in every table alike.

## Founding takes two rounds

An empty node must never start a group by itself, or a wiped node would come back as a fresh voter. So groups begin
only by an operator's `init`, which first reserves every node in memory and then founds them. A repeat of the second
round cannot reach a node that has since lost its disk, since the reservation went with the process.

**What it missed.** `init` first returned as soon as the folders were written. A new replica has no witness yet, and
waits to hear from all of its peers, so stopping a node in the next few milliseconds stalled its partitions. `init`
now returns once every replica takes part.
