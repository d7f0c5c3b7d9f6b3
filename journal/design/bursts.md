# What bounds a burst

## The problem

In `overload.json --nodes 6 --partitions 12`, the burst did 1.12 times the steps of `c0b31c01`, and its backlog went in 0.82 of the time. The goals are 1.35 and 0.5.
The p99 to reserve was 46 to 50 s against 35 or 36, and the backlog's last 10 to 15 s were a trickle. **Nothing here has been shown to raise the rate.**

Our own runs are scaled: three nodes, with the workers and the harness, on four or eight cores. **They lost 2 to 21% to the host, so trust only their counts.**
A pair ran at the same time, on four cores each. The audits that we read all passed.

## The arithmetic

The episode has 5.2 million steps. To be done 26 s after the burst takes 145,000 a second, which leaves 220 µs of the 32 cores for a step. In the burst it took 295,
of which the nodes had 150. With the prototype's 92 it would be 237. So that goal needs cheaper workers too.

The profiles are flat. A fifth of the nodes' time went to executing commands, 15% to giving and taking rows, 11% to flushes, and 5% to the collector's workers.
A worker spent over a quarter on the booking's own HTTP call, and a tenth on collecting.

## Mended: a crowd that renews itself on a busy key

The p99 was longer than the backlog lasted. So over 6,400 bookings from the burst's first seconds were reserved last of all, which no queue in order does. The busiest truck has 12,000.

A reader who had waited 1 s for a turn was answered as if the key were quiet, and its client sent all of its readers to ask for themselves. Each then needs a round trip,
so the leader's line stays over 1 s long, and the next reader who asks for a client fails in the same way. Four turns that run out in a row are enough to begin it.

The leader now says that the key is busy, and the next reader asks for all, in Go and TypeScript. An answer for a busy key also keeps a client's readers from leaving its line.
These pairs have one partition, six workers, a skew of 1.6, and 300 ms added to the leader's links for 9 s. Each cell is before, and after.

| pair | the longest line | answered without a turn | backlog gone after, s |
|---|---|---|---|
| 1 | 732, 292 | 2,405, 305 | 7.3, 7.3 |
| 2 | 574, 45 | 571, 124 | 12.7, 13.3 |

In the first, the old build's crowd of 700 came back each second, for 4 s in which hardly a turn ran out. **That this is the trickle at full size is an inference**: no scaled burst without a fault had such a crowd.
Readers still leave a line that hears nothing for 2 s, but their crowd is not renewed.

## Found, and not mended: the window does not see most steps

A step's median round trip was about 150 ms, which means some 2,500 steps under way in a partition whose window is 768. Yet nine runs in ten were let in because the window had room.
An entry answers its steps at once, and the leader then looks empty until the workers come back. Each entry in that time hands out another window.

The long round trip has costs of its own. Turns run out. A call's opening is over 100 ms old, so it asks its home again. A run's steps fall in different stretches, so
a follower got 6 kB of rows for a booking, where [it gets 3.5](rows.md) below capacity.

We tried a window that goes by its peak in the last 200 ms, and also counts the runs handed out in that time. Each cell is without, and with.

| pair | asks of home for a booking | turns run out | p99 of `announce`, s | workers' µs a step | nodes' | backlog gone, s |
|---|---|---|---|---|---|---|
| 3 partitions | 1.02, 0.53 | 1,093, 379 | 2.2, 1.0 | 66, 59 | 83, 86 | 14.1, 15.2 |
| with 384 steps, and a patience of 300 ms | 1.18, 0.32 | 2,312, 523 | 2.4, 0.8 | 69, 57 | 87, 86 | 14.8, 14.2 |
| 5 partitions | 1.57, 1.10 | 3,382, 2,512 | 4.8, 1.1 | 83, 75 | 109, 103 | 31.2, 30.2 |

Workers got a tenth cheaper, but there were more entries, and the rate did not move. It would also hold a saturated leader to under 3,840 runs a second, which may cost capacity.
So it waits for a quiet machine. To count a run only until its first step arrives would lift that bound.

**Two runs with a tighter window had gaps of 9 and 11 s**, the second with nothing stolen. One had 256 steps, and one this memory. A gap is one client's, so a worker may only have lost
its claims to the others. We did not trace it, and it must be understood before the window is tightened.

## Wrong guesses

| the guess | what we counted |
|---|---|
| Each turn that runs out stalls a hot key. | The hottest key had about a dozen of 3,382. A turn that is lent on a key that nobody else wants counts too. |
| The hot key wastes swaps in any burst. | With a tenth of 135,000 bookings, it had about one write for each. |
| The window leaks through its patience, which allows 1,280 runs a second. | That let in 5% with three partitions, and 15% with five. A patience of 1 s changed nothing. |
| A smaller window is enough. | With 192 steps, the asks of home fell by 30%, and the backlog lasted as long. |
| A worker should not claim while code waits at its pace. | That wait is 10 ms on average. Turns that ran out went from 486 to 397, and asks stayed. |
| Workers should hold fewer runs. | With 256, turns that ran out went from 609 to 15. There were 60% more entries, and the CPU was the same. |
| Stretches of 250 ms save the nodes time. | Rows fell by 30%, but that run was slower. It is not settled. |

## Leads

- Faulting in the heap took 16% of the nodes' time in a burst's first seconds, and 6% later. It is paid once.
- `auto` probably sends no rows at the base load because the machine is then just under its mark of 80%. That is by arithmetic, and was not measured.
