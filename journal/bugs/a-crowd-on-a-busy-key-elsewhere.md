# A crowd on a busy key elsewhere hardly moved on a slow cluster

Chaos seeds 1 (8 partitions) and 53 failed on crowded cores: about 1,000 steps on two keys had not ended 90 s after the last fault.

## The wrong guess

We took it that visits ended in the line for turns, and built a fix for that. It changed nothing: 74 steps in 45 s, against 71.
These steps take no turns. They read with `LookupTx`, so their key passes [one write in each commit](bugs.md#losers-on-a-busy-key-kept-a-slow-cluster-slow).
A put took 100 to 300 ms in most of those records, which allows 70 to 200 steps in 10 s, and there were mostly 10 to 120.
**That ceiling stays**, as a known issue. To lift it takes versions that are known before the commit. The chaos test is unchanged.

## What kept the crowd below the ceiling

1. A worker keeps a run for 1 s while its step is relayed. If the conflict came later, the next holder knew nothing of it, and relayed again.
   So nobody ever said that the key was busy. The records show it as one attempt every 7 s. The site's leader now marks the key itself.
2. A step that needs versions never asked for a visit. Now it does, if the key is busy.
3. Visits ended while their steps waited for a retry right or a turn. A worker now has a window of seats for each key (`window.go`),
   and a step checks a doubtful visit before it runs its code.
4. A visit could be shorter than the commits that it needs. One that was asked for now lasts four times its request's lag, up to 6 s.
5. After 2 s in a client's line all readers asked for themselves, though the line was moving. Now they do so only if nobody gets through.

If a visit that was asked for ends unused, the attempt goes through the relay, which has no time limit. So at any speed an attempt is judged, and one of the rivals wins.

## Figures

One node with four partitions and slowed syncs, three Go workers, one key in another partition than the runs, and 30 s at most.
Each cell is one run, beside several others on five crowded cores. The five changes were not measured apart, and TypeScript was not measured.

| runs, read | a put takes | before | after |
|---|---|---|---|
| 1,000, `Lookup` | 0.1 s | 241 steps | 281 |
| 1,000, `Lookup` | 0.4 s | 46 | 59 |
| 1,000, `Lookup` | 0.85 s | 14 | 25 |
| 1,000, `Get` | 0.45 s | all in 3.3 s | **all in 6.3 s** |
| 1,000, `Get` | 0.9 s | all in 19.0 s | all in 15.4 s |
| 1,000, `Get` | 1.3 s | 777, and 8 in another run | all in 22.2 s |
| 1,000, `Get`, with 10 ms of code | 0.1 s | 594 | all in 15.5 s |
| 3,000, `Get`, with 10 ms of code | 0.1 s | 792 | 1,890 |

The fourth row is the price: a burst larger than the first window takes a second round. With a first window of 64 it took 15 s.
A window that shrank only when steps were done gained nothing in the last two rows (720 and 610). A loser now gives up its seat at once.

`hot.json` and `scarce.json` ran three times each, in turn, at 2,000 bookings a second. Every audit passed, but the host stole 4 to 11%, and the times are noise.
The p99 of `second_leg` in seconds was 0.4, 6.1, 18.7 before and 3.6, 9.4, 2.0 after in the first, and 6.4, 3.9, 0.8 before and 1.2, 3.3, 1.1 after in the second.

## Chaos afterwards

Each seed ran once, on five cores, with a load average of 50 to 230 on 32. Other tests shared those cores during the first two. **All three old seeds still failed.**

| seed, partitions, seconds | result |
|---|---|
| 10, 60, 120, before the fixes and beside the experiments | Failed: runs had not ended after 90 s. |
| 1, 8, 90 | Failed, with no verdict on the promises: "lose a disk while its witness is down" outlasted its 90 s. About 45 went to balancing moves before the harm, and moves were still advancing at the end. |
| 53, its own, 120 | Failed. All runs ended, but two transactions that look up a contended key ran out of their 8 s during a split without faults. The cause was not shown. |
| 10, 60, 120 | Failed. The growth to five replicas was in time, but the crowd had not drained after 90 s. It was passing 50 steps a second by then. |
| 7301, 40, 60; 7302, its own, 60; 7303, 16, 60; 7304, its own, 60 | All passed. |

In seed 53 the two keys now passed about one step each in a put's time, and in seed 10 mostly 50 to 90% of that.

Read, and not tested: a change of members asks for a flush at once, lest a restart forget it, but `putsOffFlush` can delay that by 120 s among many partitions.
