# What bounds a burst

## The problem

In `overload.json --nodes 6 --partitions 12`, the burst did 1.12 times the steps of `c0b31c01`, and its backlog went in 0.82 of the time. The goals are 1.35 and 0.5.
The p99 to reserve was 46 to 50 s against 35 or 36, and the backlog's last 10 to 15 s were a trickle. [The cause](#mended-the-workers-line) was in the Go worker, and only a run at full size showed it.

Our own runs are scaled: three nodes, with the workers and the harness, on four or eight cores. **They lost 2 to 21% to the host, so trust only their counts.**
A pair ran at the same time, on four cores each. The audits that we read all passed.

## The arithmetic

The episode has 5.2 million steps. To be done 26 s after the burst takes 145,000 a second, which leaves 220 µs of the 32 cores for a step. In the burst it took 295,
of which the nodes had 150. With the prototype's 92 it would be 237. So that goal needs cheaper workers too.

The profiles are flat. A fifth of the nodes' time went to executing commands, 15% to giving and taking rows, 11% to flushes, and 5% to the collector's workers.
A worker spent over a quarter on the booking's own HTTP call, and a tenth on collecting.

## Mended: the worker's line

A build of `d76c81d4` counted, for each second, what the workers and the leaders did. These are single runs at full size, on a quiet machine of 32 cores.
None has the change to the worker. Rates are in thousands of steps a second.

| the leader's window | in the burst | over the episode | backlog gone, s | p99, s | most runs in the four workers | calls put off | stolen |
|---|---|---|---|---|---|---|---|
| as it was | 54 | 68 | 60 | 60 | 141,000 | 135,000 | **4.9%** |
| [counts awaited runs](#mended-the-window-did-not-see-most-steps), 768 steps | 87 | 70 | 57 | 48 | 164,000 | 600,000 | 0.9% |
| the same, with `--follower-rows never` | 78 | 62 | 67 | 60 | 161,000 | 495,000 | 1.9% |
| 384 steps, and a patience of 1 s for a backlog | 95 | 94 | 45 | 30 | under 21,000 for 35 s, and then 143,000 | 122,000 | **3.3%** |

Entries mostly took 6 to 30 ms, so the leaders were not what held things up. Late in the last run, a dump of the workers' goroutines found 100,795 waiting at the
[pace](../bugs/ST1-a-go-worker-never-gets-through-a-backlog-of-computing-calls.md), and 33,039 waiting for a call's slot. One thing led to the next:

1. Code that waits, for an outside call or a turn, keeps its place in a batch. So only 64 such pieces began for each measurement of the scheduler's delay. On full cores that
   was about as fast as runs came. In the last third of an episode, the processes used only 25 of the 32 cores.
2. That delay stayed under 60 ms, so nothing stopped the claims. Each of 48 leases took its 2,048 runs.
3. The line is served from its end, and was never empty. Tens of thousands waited at its front for over 5 s, many until the load was over, and the p99 of `charge` reached 53 s. That is the p99.
4. A call has its slot while it is in that line. Once the slots had gone to such calls, the others waited for one, lent their credit to yet more runs, and were put off for up to 30 s.
   Each came back as a claim and a replay. That is the trickle.
5. A key that came with a claim was too old when its run's code began. So its turn ran out, and the step asked again.

The worker now claims nothing while its line is long, until that is empty, and its extra claims end. A batch has six pieces for each processor, where it had two.
A single worker for six partitions shows the same on six cores. These are single runs, with under 1% stolen.

| build | over the episode | backlog gone, s | p99, s | p99 of `announce`, s | most runs in the worker | turns run out | the worker's µs a step |
|---|---|---|---|---|---|---|---|
| as it was | 29.1 | 26.5 | 27.5 | 3.6 | 17,640 | 1,667 | 61 |
| the window of 768 alone | 27.3 | 28.8 | 28.3 | 10.1 | 23,708 | 1,207 | 66 |
| the window of 512, and the worker's change | 31.1 | 24.0 | 22.5 | 0.7 | 5,040 | 132 | 54 |

All partitions' claims go on at the moment that the line is gone, so each then takes only 32 runs. In one more pair, with 128 and with 32, a booking asked for its key
0.47 and 0.31 times, and the episode did 33.1 and 35.6, with 0.7% and 0.1% stolen.

With four workers and six partitions, all changes together did 32.4 and 34.8 over the episode, against 27.4 as it was, with under 0.3% stolen. The backlog was gone after 22.7 and 20.5 s against 29.0,
and the p99 was 21 and 20 s against 28. **The change to the worker has not been run at full size.**

Not built: serving the line from its front. Each call would then find its home's word too old, and the line would still have no bound.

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

In the first, the old build's crowd of 700 came back each second, for 4 s in which hardly a turn ran out. We took this for the trickle at full size, and were wrong: there, at most one reader a second waited in vain or left its line.
Readers still leave a line that hears nothing for 2 s, but their crowd is not renewed.

## Mended: the window did not see most steps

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
It is kept as [a patch](../alternatives/window-remembers-its-peak.patch). The product [counts each run until its next step comes](window-of-steps.md#the-runs-that-are-awaited), which has no such bound.

With a tighter window, a worker could have a gap of 9 to 20 s. The workers in the leader's zone stand first in its line, and took all of the room.
A far one now goes first once in 750 ms, and the gaps were 0.4 to 4 s, against 1 to 4 s before the window was tightened.

The gaps that remained were [those of near workers](behind.md).

## Wrong guesses

| the guess | what we counted |
|---|---|
| Each turn that runs out stalls a hot key. | The hottest key had about a dozen of 3,382. A turn that is lent on a key that nobody else wants counts too. |
| The hot key wastes swaps in any burst. | With a tenth of 135,000 bookings, it had about one write for each. |
| The window leaks through its patience, which allows 1,280 runs a second. | That let in 5% with three partitions, and 15% with five. A patience of 1 s changed nothing. |
| A smaller window is enough. | With 192 steps, the asks of home fell by 30%, and the backlog lasted as long. |
| A worker should not claim while code waits at its pace. | That wait was 10 ms on average, and turns that ran out went from 486 to 397. **The guess was right, and the scaled case wrong**: its delays were over 60 ms, which stopped the claims anyway. |
| Workers should hold fewer runs. | With 256, turns that ran out went from 609 to 15. There were 60% more entries, and the CPU was the same. |
| Stretches of 250 ms save the nodes time. | Rows fell by 30%, but that run was slower. It is not settled. |

## Leads

- On three nodes that share six cores, the nodes are the limit, and none of this helps: an episode did 69.3% of 93,000 steps a second as it was, and 70.0% with the window of 768.
  The nodes took about 110 µs a step in the burst, and 84 after it. A scaled profile of the time after a burst was flat, with 13% in flushes, 9% in Pebble's own, and 13% in giving and taking rows.
- A push that the intake holds is refused after 400 ms, and sent again, up to 10,000 times a second. To hold it longer would turn "not applied" into "unknown" for callers with short deadlines.
- Faulting in the heap took 16% of the nodes' time in a burst's first seconds, and 6% later. It is paid once.
- `auto` probably sends no rows at the base load because the machine is then just under its mark of 80%. That is by arithmetic, and was not measured.
