# Traffic that the booking handles badly

All tuning had used the files in `workloads/`. So we wrote some twenty others, to find cliffs. **These are small runs on a crowded machine**: three nodes, the workers and the harness
shared six cores with other work, often with a second run. So only the counts, and gaps of several times, mean anything. Nothing here was run at full size.
"Old" is `c0b31c01`, and "new" begins at `fe8b2afc9`. Each figure is from a single run unless several are given. Under 1% was stolen unless it says otherwise.

Each shape is `peak.json` with three partitions, 20,000 trucks that never fill, 3,000 shippers, signals after 0.5 to 1.5 s and timers of 2 to 3 s, at 400 bookings a second for 10 to 20 s.
The drain was cut to 30 s. `commands_per_step` was added to the benchmark meanwhile, so the early runs lack it. Times are in ms, and p99 is that of the time to reserve.

## The shapes

| shape | p99 | commands a step | turns run out | what it showed |
|---|---|---|---|---|
| none, at 800 a second | 35 | | | With two more runs beside it and 12% stolen, the p99 was 5,243. The next two shapes ran beside it, had 13,500 and 8,520, and were repeated at 400. |
| both skews 2.5, half with a second leg | 150 | | 0 | |
| a round trip of 40, skew 1.5 | 729 | | 0 | |
| the hot truck changes each second | 532 | | 0 | |
| 50 trucks that fill, and half declined | 762 | | 0 | |
| 20 to 60 events, and 200 readers | 183, 59; old 64 | 1.43; old 1.43 | 0 | |
| 1,500 readers, and half of all sent twice (7.5% stolen) | 217; old 301 | 1.53; old 1.53 | 0 | |
| a retention of 5 s, 10 kB, guarded adds (18% stolen) | 512; old 442 | 1.47; old 1.46 | 0 | |
| every signal before its run, and two legs | 143; old 315 | 1.36; old 1.37 | 0 | |
| no signals, and 12,000 timers at one instant | 639, 844; old 1,524 | 1.24; old 1.24 | 14, 29 | The wave took 6 s, and 5.5 in the old. |
| the gateway fails 80% of calls | 408 | | 0 | |
| the gateway takes 10 s, and one worker | under 600 | | | Two bookings were still retrying at the end of the drain, so it failed its audit. |
| it takes 5 s, with one worker, one partition, and 600 of 12,000 sleepers waking each second | 9,765 | 1.89 | 208 | New bookings wait for a take. The old was not run. |
| a sync takes 30, skew 1.5 | 348 | 1.37 | 0 | |
| a worker is paused for 6 s, skew 1.5 | 322 | | 16 | |
| a leader's links take 300 for 8 s | 3,342 | 1.37 | 60 | It was bad for about 5 s. |
| 4 trucks, and 3 s at 4,000 a second | 7,635 | | 1 | The wait is for a take. `reserve` stayed under 750. |
| 4 s at 9,000 a second, skew 1.5, 30% with a second leg (2% stolen) | 18,874 | 1.63 | 0 | The same. The old did not drain: 4,278 bookings were left. |
| the same on 48 partitions | 17,039 | 1.73 | 254 | The old did not drain. |
| 4 s at 4,000, and a worker is killed in them | 22,282 | | 73 | The cores were short. The longest gap was 3.1 s. |
| the same, but the leader is | 21,234 | | 105 | The longest gap was 5.1 s, and was not looked into. |
| **jobs of 20 to 120 kB**, 80 a second | 958, 2,572, 1,090; old 1,786 | 1.65; old 1.65 | 4, 23, 10 | [Mended](#mended-a-value-of-over-8-kib-cost-fourteen-times-as-much-to-read) |
| **15,000 sleepers with jobs of 16 kB** | 2,540; old 352 (4.8% stolen) | 1.44; old 1.43 | 155 | The workers' cost had the same cause. [Later runs](#not-explained-a-stall-among-large-sleepers) were far worse. |
| **24 workers, a round trip of 100, skew 1.5**, 120 a second | 4,456 to 5,865; old 1,139 to 1,270 | about 1.5; old 1.41 | 2 to 15 | [Mended](#mended-far-workers-took-all-runs) |
| **the same, with a fifth on a second leg** | 32,899, and 19,530 after the fixes; the old did not drain | 1.68 | 11 | [Open](#open-a-round-of-turns-that-outlasts-a-visit) |
| 16 workers and a round trip of 80, otherwise the same | 9,634, 2,146, 4,588, 1,028; old 3,310 | 1.39 to 1.52 | 0 to 2 | At that cliff's edge. With 24 workers and 10 ms on short cores, it was 3,277. |
| 4 workers and a round trip of 280 | 12,648, 6,980 | 1.62 | 253, 250 | Every turn runs out, and second legs take 30 s. |

## Mended: a value of over 8 KiB cost fourteen times as much to read

With large jobs a step cost the workers 2.4 to 3.1 ms, against 0.74 in the old build. A profile had 70% in one regular expression, which looked for 16 digits in a row.
Values of up to 8 KiB are read [by their shape](../design/cheap-workers.md), and never come to it. A quicker test before it was meant to rule out most data, but any digit before an `e` passes that, and so all base64 does.
It hit each type with a `Rest` or an `any`. By their sizes, over a quarter of the jobs of `payloads.json` are among those.

A plain loop now looks at about one byte in 14. `BenchmarkALargeValue` reads 24 and 19 MB a second before, at 8 and 128 KiB, and 266 and 259 after.
Side by side with the old build, a step then cost the workers 1.10 ms against 1.17, and the p99 was 88 against 130.

Two more costs showed in a rough benchmark, and are open. Neither is on the booking's path. A large list with nulls in it is decoded twice. A `map[string]any` with hexadecimal names passes the same quick test, and is then written many times slower than by `encoding/json`.

## Mended: far workers took all runs

The old build was four times better with 24 workers and a hot truck. Builds that logged claims, with p99s of 1,622 and 8,094, showed why. The old gave every run to the 8 workers in the leader's zone, and the new one gave 1,301 of 1,302 to the 16 others.
So the hot key's line had 12 clients where it had had 4, and went over the cliff below.

A far worker [goes first once in 750 ms](../design/bursts.md#mended-the-window-did-not-see-most-steps), so that near ones do not take all of a full window. But that rule held whenever the window was on, even with room to spare.
Sixteen far workers are due 21 times a second, and the partition had only about ten claims to serve. A few hundred workers would do the same to a leader at full speed.

The rule now holds only while claims are held back. Side by side, the p99 was 1,688 against 4,456, and the longest gap 876 against 2,673. `TestFarWorkersGetNoTurnAtAWindowThatHasRoom` fails without it.
In a burst on six partitions, the longest gap was 1,971 with the change and 6,200 without. Those two ran in turn under unequal load from others, so they only show that the old gaps did not come back.

A window that really is full still gives its room to far workers, if they are many enough. To bound their share would need a turn for the leader, in place of one for each worker. That is not built.

## Open: a round of turns that outlasts a visit

A busy key goes round its clients, at a round trip for each. Two limits break when a round takes over a second.

1. The leader answers a reader who has waited 1 s without a turn. It loses its place and swaps anyway, which can undo all of the holder's swaps. The one run of the 16 workers in which nobody waited so long had a p99 of 1,028. Another had 33 such answers, and 4,588.
2. A step from another partition has a visit of 1.5 s. If its turn comes later, the site turns its swap away, with all that rest on it. It then joins the line again, which keeps the round long. This part is inferred from the code and the table below.

We tried to mend the first. These runs have the 24 workers, before the fix above.

| | p99 without second legs | with them |
|---|---|---|
| as it is | 5,865 | 32,899 |
| the reader asks again, and does not swap | 4,424 | did not drain: 23 bookings were left |
| and the leader keeps its place | 2,671 | did not drain: 56 were left |

A fair line makes every visitor wait for a whole round, so each one's visit is over. A swap out of turn was their only chance. So [the patch](../alternatives/readers-keep-their-places.patch) was not merged.
What stands in the way is the visit's length, which entries decide, and so needs a new format: a visit would have to last while its step is in the line. `TestClientsInALongLineKeepTheirPlaces` shows the first part.

## Not explained: a stall among large sleepers

This shape has 15,000 sleepers with jobs of 8 to 24 kB, of which 800 wake each second, beside 300 new bookings. A node has 768 MB, and a read takes 1 ms. These runs came after both fixes, on badly starved cores.

| | p99 | longest gap | commands a step | the workers' ms a step | leaderships lost |
|---|---|---|---|---|---|
| old | 11,076 | 8,984 | 1.69 | 0.30 | 0 |
| new, beside it | 34,341 | 18,745 | 2.02 | 0.31 | **16** |
| new, again (1.7% stolen) | 10,879 | 6,005 | 1.68 | 0.33 | 0 |

In the second, next to nothing was done for 18 s, and nodes closed connections for want of memory four times. Its audit passed, so its nodes' logs were not kept, and **the cause is not known**. It has no test, since it did not repeat.
There is one lead. A large input lies in chunks, and the loops read 108 of those a second themselves, against 123 beside them. Entries that waited for reads took 1.2 s on average, in both builds.
A loop that stands still so long would be given up sooner by the new build's followers. [A later test](../bugs/window-under-test.md) repeated such a stall, and mended most of it.

## Turns that run out are late, and not lost

We suspected a second leak, since thousands of turns run out in a burst. A build logged each one, and whether its end came afterwards. The run had 12 partitions, 200,000 trucks, and 4 s at 12,000 bookings a second.

| ran out | ended later | by, median and most | never ended | had a reader waiting | both of those |
|---|---|---|---|---|---|
| 4,946 | 4,921 | 466 and 1,933 | 25 | 1,127 | 11 |

So no leak explains them. A saturated worker takes longer than 250 ms to come back, and three in four of those turns kept nobody waiting. No key had over 11 that did, and the burst took 1.47 commands a step, against about 1.4 without one.
The 25 were not traced. An end that is sent by itself gives up after 250 ms, which may be all that they are.

## Wrong guesses

- We expected the cliffs in skew, and in a few hot keys under a burst. Turns carry both, and the window has made the second far better than it was.
- We took the 24 workers' loss against the old build for the limit of a second, and spent the most time on that. The cause was who got the runs.
