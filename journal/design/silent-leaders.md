# Replacing a silent leader sooner

**The problem.** A killed leader cost a gap of about 70 ms, and a paused or isolated one 800 to 900. Followers, gateways and clients all waited 0.6 to 0.8 s or more.
A hiccup of 300 ms must still cause no election, and an overloaded cluster must lose no more leaders.

**The floor** is the hiccup, plus the longest silence before it, plus an election: 300 + 40 + about 50 ms.

**The choice.** The signal is the silence of a whole node, as its connections hear it. Raft's time-out and heartbeats are as they were.

- A side with over 25 messages a second promises, by the ping `80 80 80 00`, to say something every 40 ms. That is fewer pings than messages, and a side that is really busy sends none.
- After 370 ms of silence between messages, a link between nodes reports its peer as `Unreachable`, and is kept. Followers then stand for election in turn, as after a kill. A pre-vote still fails unless a majority was told.
- A client or a gateway hangs up then, and sends again elsewhere. It adds twice the time that its socket took to open, since the repair of a lost packet takes round trips.
- A leader that was told so of a majority, and has not heard from them for 300 ms, counts as cut off, and sends its clients away.

## Options

| option | why not |
|---|---|
| A prototype: followers give up after 240 ms of their own ticks, and all connections ping every 80 ms | A hiccup of 300 ms caused an election. A new client would have hung up on an old node. An overloaded small run lost no lead, but did 11% fewer steps. |
| The same with 360 ms (not built) | A leader whose loop is slow, on a node that is well, would lose its lead sooner than before. With heartbeats of 100 ms, a hiccup can also be 400 ms of silence. |
| Hanging up on peers too (not built) | That would cost snapshots and large entries their connections on a link that loses packets. |
| Quick pings on every connection that is awake (not built) | Many clients that each say little would cost more in pings than in work. |

The prototype's figures, with `failover.json` cut to 36 s at full size:

| gaps, ms | killed | paused | isolated | p99 to reserve |
|---|---|---|---|---|
| `c0b31c01` | 71 | 823 | 891 | 401 |
| with all prototypes | 43 | 345 | 396 | 97 |

Six small faults with that patch alone had 299 to 323, against 640 to 799. Unless the leader also left its clients sooner, an isolated one still cost 610.

## What was measured

Six nodes, two partitions and 400 bookings a second shared four cores, on a machine with a load of 30 to 140. These runs lost far more than 3% to the host, so they show only the direction. Every audit passed.

| gaps, ms | paused | isolated | paused | isolated | stolen |
|---|---|---|---|---|---|
| before (`7127e0d3`) | 1,462 | 828 | 1,074 | 666 | 15% |
| after, counting writes toward the promise | 648 | 626 | 656 | 396 | 13% |
| the same, with a probe | 823 | 459 | 770 | 473 | not kept |
| the same, with a probe | 918 | 417 | 453 | 655 | not kept |
| the same | 486 | 448 | 765 | 670 | 26% |
| after, counting messages (`86e52aae`) | 1,873 | 456 | 863 | 890 | 21% |

**So 550 ms is not shown.** The gaps of 770 and 918 came with clients' links on which the node had made no promise. We guessed that its answers came in too few writes, and so count messages.
The run after that was the worst, and its long gaps were not traced. It takes a quiet machine to tell them from starvation.

In one overload each (6,000 bookings a second for 12 s, four partitions), no lead was lost before or after. The host took 33% and 4.5%, so their rates cannot be compared.

A probe in the transport saw every busy connection to the silent node give up after 371 to 398 ms. The three new leaders that it timed served 60 to 160 ms after that.

## What rests on the timing

- No read, lease or clock does. Reads ask a majority, and a broken connection has always begun an election at once, so nothing could assume a least time.
  The graces that must outlast an election only gain.
- Distance alone makes no silence. Loss does, and only a majority's links that stall together can cause an election.
- Readers of `c0b31c01`, in Go and in TypeScript, take any unknown spelling of zero for a plain ping. Its nodes never promise, and so are waited for as long as ever.
- Python's node finds the new leader for it. If its own node freezes, it still waits 2 s.

## Quiet clients

[An independent test](../bugs/overload-under-test.md) traced the long gaps to clients that a busy node seldom answers. So the node's answers now pay for quick pings to those too:
60 answers in 1.2 s for one connection, up to 64 connections (`transport/spare.go`). In virtual time, such a client leaves after 370 ms. No SDK has changed.

On three real nodes, a client with 3 puts a second, beside one with 1,000, waited at most 1,348 ms in each of three pauses of its leader before, and 271 to 319 after.
The busy one waited 392 to 471, and then 392 to 432. A pause of 300 ms caused no election.

| option | why not |
|---|---|
| The node acknowledges each message within 40 ms | A worker whose claim is parked sends nothing, and every SDK would have to change. |
| The other nodes tell their clients who is silent | A quiet client may have only the one link. |
| No bound on the connections | A ping costs a system call, where an answer shares one with dozens. |

## The election's turns

Followers hear of the loss a moment apart. If the first in turn was also the first to hear, the other ignored it, and stood itself 60 ms later. So it did if the first had the shorter log.
A follower now keeps that question until it hears too, and stands at once if it has to refuse. These are ms from the second follower's hearing until a leader serves, in virtual time:

| | before | after |
|---|---|---|
| the first in turn hears first | 64 | under 40 |
| it has the shorter log | 45 to 115 | under 40 |

Our first version had a follower both answer the kept question and stand itself, which could split the vote. That was found by reading.

## What is left

A node with little to say takes as long as before, and so do its quiet clients beyond the 64.

Our mistake: a ping by itself made a reader drop its buffer, as a sign of an idle peer. With quick pings that cost a worker about 1.5 KB a booking, which the test of allocations showed.
