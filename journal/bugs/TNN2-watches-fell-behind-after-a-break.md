# TNN2: watches that resumed after a break fell ever further behind

An independent test of [the last fix](WU1-WU2-watches-fell-behind-for-good.md) had 12,000 watches beside 9,000 puts a second, all under watched prefixes, on a node of 512 MiB with 96 partitions.
After a break of 60 s they were 115 s behind after another 100 s. No change was lost.

**Cause.** The gap had more changes than the prefixes had room for, so they began anew at different places, and the watches stood all over it. That alone costs about one reading of the gap
for each round of the line. But a namespace remembered only 256 readings, each as long as a time slice, and dropped half at that bound. So what one watch had read was forgotten before its neighbours' turns.

**Fix.** A namespace also keeps one reading for each watched key or prefix, which is 24 bytes. A new reading is joined only with its neighbours. And a watch that begins anew in the middle of a turn now always gives way.

**Test.** In `TestWatchesWithoutRoomReadTheirGapAFewTimes`, 3,000 watches read their gap 4.7 times. It was 149 times, and is 5.8 with only the readings kept, and 156 with only the giving way.

**Figures.** These are single runs, with the node and all clients on five cores of a crowded machine.

| break | build | the median watch |
|---|---|---|
| 60 s | only a bound of 16,384 readings | 26 s behind after 50 s |
| 60 s | the fix | level after 60 s |
| 180 s | the fix | 99 s behind after 100 s, and gaining more slowly than at first |
| 180 s | the fix, with 32 free spans for a prefix in place of 8 | 123 s behind after 80 s, where it had been 107 |

**Wrong guesses.** The lack of room looked like the whole cause. A model of the line showed that, with the same room, the work fell from over 60 gaps to 13 once readings were kept.
In that model, 32 free spans cut the rest to between a half and a quarter. On a real node they gained nothing, so they were left out.

**Left.** After the long break the watches gain only about half a second in each, and no run went on until they were level. Since more spans did not help, take a profile first. The suspects are the seek
for each change, and the quarter of a busy loop's time that the line gets. If it is the repeated reading after all, let the foremost watches wait at a ceiling that the whole namespace shares.
