# A node with many leaders

With 100 partitions on three nodes a step cost the nodes 263 µs, where it cost 144 with three. Small entries grew in number until they had filled the cores, and a commit
then took 60 ms or more. Under overload each leader had a [window](window-of-steps.md) of its own, so nothing bounded a node's work, and commits took half a second.

All figures are single runs of `tidewell bench FILE --nodes 3 --generator-cores 0`, on eight Xeon cores of a machine whose other cores were busy. The host stole under 0.1%, and every audit passed.
**Like runs varied by up to a seventh**, and other work on leases, claims and pacing landed between the rows. Only rows that share a table and a build compare.

| file | bookings a second | signals and timers, s | partitions and workers |
|---|---|---|---|
| steady | 4,000 for 16 s, which is 20,200 steps | 1 to 4, 4 to 5 | as each row says |
| burst | 4,000 for 5 s, then 9,000 for 14 | the same | 36 and 16 |
| falling | 2,000 for 10 s, then 800 and 100 for 6 each | 1 to 3, 3 to 4 | 100 and 8 |

## Where the time goes

These are the nodes' µs for a step, from profiles. The first two columns are `93e7d99d`, with a load of 23 s and waits of up to 7.

| | 3 partitions, 4 workers | 100 and 4, before | 100 and 60, after |
|---|---|---|---|
| applying | 54 | 96 | 73 |
| making entries, relaying and reads | 8 | 21 | 16 |
| reading the links | 5 | 10 | 6 |
| Raft's messages and ticks | 5 | 14 | 10 |
| timing the turns | 1 | 5 | 3 |
| writes to sockets, the log and the scheduler | 27 | 18 | 10 |
| flushes, and new files of the logs | 5 | 14 | 16 |
| the collector, and the heap's first growth | 4 | 16 | 18 |
| all, with the rest | 135 | 243 | 194 |
| time to reserve p50 and p99, ms | 9, 22 | 168, 457 | 173, 778 |

The limit is the first column. No function stands out: the same commands are dearer in a small entry, probably since each loop wakes with cold caches. Only larger entries cut that.
Before, three in four slow entries waited for a core or the collector.

## The beat follows the wait for a core

While the cores are full, beats are three times as far apart as the turns for one entry wait for a core (`beat/tempo.go`). The limits are 1.5 ms for each leader on the beat, and 40 ms.
So a node with one or two leaders keeps its 3 ms. Rounds gather for longer in proportion, and clients' readers rest for longer.

| steady, 36 and 16 | entries a second, of a node | a node's writes to sockets | nodes' µs | p50, p99 in ms |
|---|---|---|---|---|
| beats of up to 6 ms | 600 to 1,400 | 4,400 | 214 | 62, 426 |
| fixed at 20 ms, with rounds of 3 | 490 to 600 | 1,400 | 173 | 50, 164 |
| the rule, in a later build and at a slower time | 650 | 1,800 | 200 | 69, 188 |

| steady, 100 and 60 | steps a second | nodes' and workers' µs | p50, p99 in ms |
|---|---|---|---|
| a limit of 20 ms, twice; these five had a window that was too narrow | 17,000; 18,500 | 221, 192; 227, 156 | 799, 9,568; 410, 3,670 |
| 40 ms, twice | 19,600; 19,800 | 208, 150; 199, 156 | 305, 1,180; 541, 4,981 |
| 60 ms | 17,000 | 221, 191 | 1,073, 8,192 |
| the final build, with the rule and the narrowing off | 19,900 | 203, 147 | 520, 1,270 |
| the final build | 20,300 | 211, 127 | 173, 778 |

Full cores make entries larger by themselves, by way of long queues. So at the very edge the rule saves the nodes little CPU. It gets the same size with commits of 45 ms in place of 150.

**The price.** While the cores are full, a read on a resting connection waits for up to 40 ms, and a replica that hangs delays a round by up to 13 ms, once.
Full first meant from 80% until under 50%. In the falling load that kept slow beats at 4,000 steps a second, with a p50 of 37 ms against 15. It now ends under 70%, which gave 9 to 20.
At 6,000 steps a second, just after a start, the p50 was still 42 ms against 18. At 10,000 and at 500 there was no difference.

## The window narrows

On a node with twelve replicas or more and full cores, a leader's window shrinks in proportion once its entries take 100 ms longer than the quickest, to an eighth at the least (`partition/company.go`).
Entries in flight then take room, and claims are cut to fit. The rule has no memory but the delay, so leaders that wait alike get equal windows without sharing anything.

| burst | steps a second in it | over the episode | backlog gone after, s | most bookings in flight | p99 of `reserve`, s |
|---|---|---|---|---|---|
| no narrowing | 36,400 | 22,900 | 12.8 | 50,700 | 2.3 |
| narrowing from 25 ms | 32,600 | 32,800 | 5.8 | 31,100 | 0.7 |
| from 50 ms | 31,600 | 27,000 | 8.6 | 47,600 | 1.6 |
| with [ended claims cut](../bugs/ended-claims-pass-the-window.md): no narrowing | 36,200 | 31,000 | 7.1 | 51,100 | |
| the same, from 50 ms | 30,200 | 32,000 | 6.5 | 31,300 | 0.7 |
| the final build, from 100 ms | 34,500 | 34,700 | 4.7 | | 1.0 |

## Wrong guesses

- **We first narrowed from 25 ms**, since that drained the burst soonest. With 100 partitions and 60 workers, commits take up to 200 ms whatever the window. It then only cut the rate:
  19,100 steps a second and a p99 of 3.9 s, against 20,200 and 1.1 without. A build of that time did 45,000 of 80,000 at full size. A prototype had warned of this, having lost two fifths to an aim of 40 ms.
- A backlog's patience was to grow as the window narrowed. The larger leak was elsewhere, in claims whose wait had ended, and cutting claims closes both.
- Each of 100 replicas has under 500 KB for its decoded rows. Four times that gained nothing in a cluster that kept up: 153 µs against 146. Far behind, the write-backs and reloads are about 5 µs.
- One hot key was not the trouble either. With a `truck_skew` of 1, 30 partitions and 32 workers, 24,300 steps a second had a p99 of 96 ms.

## Other designs

| idea | |
|---|---|
| a beat that slows by 15% at each reading of full cores | A prototype's figures: two fifths fewer entries, and a p50 of 52 ms for 90. It needs over two seconds to get there, and does not know when to stop. |
| a window that grows and shrinks by itself towards a delay of 300 ms | Also a prototype. It has a size to remember, and equal leaders need not come to equal ones. |
| one loop or one entry for many partitions | Not built. It would spare the turns and Raft's messages, which are 13 of 194 µs. Applying would be as cold, and a replica that hangs would stop the others. |
| followers that apply only every 100 ms | Not built. It might spare a few percent, and would make stale reads older. |

## What is left

- A quarter of the large case, with 25 partitions, 16 workers and a quarter of the caches, does 27,200 steps a second at 146 µs and a p99 of 220 ms. That does not show the whole: pairs of partitions and workers grow sixteenfold.
- **Offered twice its load, the case of 100 and 60 dips.** At 8,000 bookings a second it did 18,300 steps a second, but 13,700 in its slowest 10 s. It then drained at 30,000.
  Commits took 400 to 800 ms, and a step 1.8 commands for 1.4. A node had 50 goroutines waiting for a core, and each hop of a commit stood behind the followers' applying.
  To let messages go first would be the next thing to try.
- A relay batch has one message, and each replica has its own store, with its own small flushes.
