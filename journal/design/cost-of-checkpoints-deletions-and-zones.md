# What checkpoints, deletions and zones cost, through each interface

Each must cost no more than its work. The first timings of [checkpoints](checkpoints.md) drowned in the noise of a crowded machine, and those of
[schedules](schedules-in-zones.md) did not set any over HTTP or from the command line. So an independent test took CPU time, at a usual size and at ten times that.

Each figure is from one run, on a fresh node with two partitions, with one request at a time. The node and its client shared three cores with
a fault test, on a machine with a load average of up to 190 and 0.1% of stolen time. The command line starts a process for each request, so it made
20 and 200 checkpoints, and set as many schedules. The counts of deleted, canceled and listed things were checked.

**The node's CPU for each, in µs**

| | Go | TypeScript | Python | HTTP | command line |
|---|---|---|---|---|---|
| a checkpoint: 500 and 5,000 | 668 and 598 | 797 and 882 | 1,485 and 1,080 | 1,230 and 931 | 3,600 and 3,301 |
| a cancel of a running call: 20 and 200 | 4,881 and 994 | 4,873 and 1,740 | 4,985 and 2,805 | 4,937 and 1,756 | 7,329 and 4,420 |
| a deleted run: 2,000 and 20,000 | 25 and 18 | 29 and 24 | 45 and 25 | 32 and 24 | 33 and 23 |
| an erased record: 20,000 and 200,000 | 9.2 and 1.0 | 8.0 and 1.0 | 8.4 and 0.92 | 7.6 and 0.91 | 9.6 and 1.0 |
| setting a zoned schedule: 500 and 5,000 | 674 and 668 | 680 and 696 | 1,550 and 855 | 1,166 and 1,158 | 3,782 and 2,994 |
| a listed schedule: 5,000 and 50,000 | 5.8 and 7.7 | 4.3 and 3.9 | 7.7 and 5.2 | 8.2 and 9.7 | 3.1 and 4.7 |

**The client's CPU for each, in µs**

| | Go | TypeScript | Python | HTTP | command line |
|---|---|---|---|---|---|
| a checkpoint: 500 and 5,000 | 229 and 200 | 1,048 and 751 | 871 and 656 | 375 and 319 | 32,048 and 31,992 |
| a cancel of a running call: 20 and 200 | 990 and 320 | 7,513 and 2,574 | 1,166 and 1,094 | 365 and 424 | 27,228 and 31,140 |
| a deleted run: 2,000 and 20,000 | 4.0 and 0.86 | 24 and 2.8 | 3.9 and 0.56 | 1.2 and 0.41 | 38 and 4.2 |
| an erased record: 20,000 and 200,000 | 0.03 and 0 | 1.6 and 0.08 | 0.09 and 0.01 | 0.09 and 0.01 | 2.0 and 0.15 |
| setting a zoned schedule: 500 and 5,000 | 153 and 169 | 600 and 467 | 345 and 299 | 398 and 378 | 29,637 and 28,497 |
| a listed schedule: 5,000 and 50,000 | 4.6 and 3.5 | 33 and 7.5 | 7.0 and 5.8 | 2.3 and 2.6 | 14 and 10 |

**Seconds for all**

| | Go | TypeScript | Python | HTTP | command line |
|---|---|---|---|---|---|
| a checkpoint: 500 and 5,000 | 0.66 and 6.77 | 1.23 and 11.18 | 1.87 and 10.83 | 1.15 and 7.79 | 0.66 and 6.51 |
| a cancel of a running call: 20 and 200 | 0.092 and 0.19 | 0.052 and 0.38 | 0.039 and 0.45 | 0.038 and 0.46 | 0.59 and 6.69 |
| a deleted run: 2,000 and 20,000 | 0.15 and 0.96 | 0.16 and 0.88 | 0.16 and 0.88 | 0.12 and 0.96 | 0.16 and 0.97 |
| an erased record: 20,000 and 200,000 | 0.004 and 0.004 | 0.031 and 0.017 | 0.007 and 0.010 | 0.007 and 0.004 | 0.037 and 0.032 |
| setting a zoned schedule: 500 and 5,000 | 0.74 and 7.30 | 0.91 and 9.87 | 5.01 and 9.96 | 1.17 and 13.08 | 0.62 and 6.16 |
| a listed schedule: 5,000 and 50,000 | 0.051 and 0.41 | 0.10 and 0.45 | 0.056 and 0.55 | 0.054 and 0.61 | 0.074 and 0.87 |

No cost grows faster than its work by more than the noise. Where one falls, a fixed part is spread over more.

- For cancels and erasures, the node's CPU includes the next 1.5 s, by when every canceled run had ended. The seconds are only those of the requests.
- An erasure's rows go afterwards, at their own pace. What all of that costs was not measured.
- The node's CPU for a listed schedule rose by up to a half in three interfaces, and fell in two.
