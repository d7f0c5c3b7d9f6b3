# Warm workers

**The problem.** A leader served claims in turn, so each of 60 workers held a run or two, and woke for nearly every answer. A step then cost workers 162 µs, where two workers took 91.
With 100 partitions that helped to fill the cores, and so to start a collapse.

**The result.** Leaders serve the warmest worker first, as far as it has an appetite. With many workers a step costs them an eighth to a quarter less, and they wake a fifth to a third less often.
The busy ones cost what four workers do. Most of the rest is what an idle process costs, which does not grow with the load.

Every figure is one run on eight cores of a crowded machine, with under 0.1% stolen, and every audit passed. Equal runs differed by about 10% in CPU, and by more in their p99. **Nothing here ran at full size.**

    tidewell bench FILE --nodes 3 --partitions P --workers W --generator-cores 0 --drain 30s

Unless a row says otherwise, FILE offers 4,000 bookings a second for 12 s and a measured 15 s, with signals after 2 to 6 s and time-outs after 6 to 7.
"In turn" is the same build with a passing switch, by which no claim states any warmth.

## Where a worker's time went

These are µs a step, from profiles of all workers. Go's profiler saw only three quarters of the CPU of 60 workers. We take the rest for the runtime's monitor thread and other brief wake-ups.

| | 5 partitions, 2 workers | 5 and 60, before | 100 and 60, after, at 3,000 a second |
|---|---|---|---|
| runs: replay, code and requests | 41 | 46 | 51 |
| Go's scheduler | 12 | 28 | 23 |
| reading links | 3 | 8 | 9 |
| claims | 4 | 5 | 9 |
| the collector | 1 | 5 | 4 |
| the benchmark's reports | under 1 | 7 | 2 |
| the rest of the profile, mostly `net/http` and writes | 18 | 21 | 24 |
| not in the profile | 12 | 42 | 39 |
| in all | 91 | 162 | 161 |

We have no profile of 100 and 60 in turn. Without the profiler, that took 199 µs, and 150 with warmth.
So the cost follows how few answers a process gets for each time that it wakes. The limit is the first column: the same work, in as few processes as can do it.

## The design

- **Warmth** is a worker's rate of runs, from all partitions, over about 250 ms. Of equally near workers the warmest goes first, and so gets warmer. All leaders come to choose the same few, with no word between them.
  The others' leases doze, or end as spare.
- **Appetite** is the rate up to which a lease goes first. It is 1.25 times what the lease has had and the code has finished, and less as the process comes to use one core, or a quarter of its processors beyond two. Beyond it the next warmest goes first.
- **It is only an order.** No run is kept back, so none waits while any claim is parked. A warm worker that is late with a claim only takes turns.
- **Nobody starves.** A lease that has had nothing for 3 s goes first once. A crowd that is idle beside a warm worker still lets in a visitor each second.
- **A worker must ask for it.** TypeScript and Python workers, earlier releases and Go workers with two processors do not. Among themselves they take turns as before.

| partitions, workers | | workers' µs a step | their sleeps, thousands a second | TCP segments, thousands a second | p50, p99 to reserve, ms |
|---|---|---|---|---|---|
| 25, 16: a quarter of the crowd | in turn | 131 | 44 | 44 | 48, 176 |
| | warm | 106 | 28 | 39 | 35, 91 |
| 100, 60, at 3,000 a second | in turn | 199 | 68 | 44 | 297, 860 |
| | warm | 150 | 48 | 42 | 82, 410 |
| 100, 60, which fills the cores | in turn, 18,300 steps a second | 169 | 70 | 53 | 1,458, 6,390 |
| | warm, 19,600 | 148 | 56 | 46 | 338, 1,032 |
| 5, 24, with the keys of `hot.json` at 3,000 a second | in turn | 172 | 50 | 50 | 17, 51 |
| | warm | 136 | 35 | 45 | 12, 34 |
| 2, 4 | in turn | 85 | 23 | 42 | 12, 283, with a stall |
| | warm | 87 | 21 | 37 | 11, 33 |
| 3, 12, at 500 a second, and each activation computes for 3 ms | in turn | 1,450 | 22 | 20 | 11, 27 |
| | warm | 1,448 | 21 | 22 | 11, 24 |

All of these pairs had one of the earlier rules for calls, below, and were not repeated with the present one.
In these pairs the nodes' cost for a step was from 3% lower to 17% higher. We infer that they spend the cores that workers free on smaller entries. To sort the lines takes under 0.5% of their CPU.

## Code that waits in a line

CPU is not all that a process can be short of. Here each of 18 workers has a pool of two connections to a service that takes 5 ms, at 1,500 bookings a second on 3 partitions.

| | p99 of the call's step, ms |
|---|---|
| in turn | 55 |
| a worker is cold for 3 s once a batch of 64 calls has taken twice as long as its quickest | 179 |
| it halves its appetite once about the last 8 calls have, and that ceiling doubles in 5 s | 47 |

The first rule noticed too late, and ran into the same wall every 3 s. The second [let a worker hoard runs](../bugs/TR1-a-warm-worker-hoarded-runs.md).

**Now a worker is cold once the user's code takes twice as long as usual**, for 2 s, and for up to 64 s if that repeats. Calls, commits' functions and the code between steps each have a meter, which leaves out waits for the cluster.
The usual time rises only by code that began in a cold worker, and is at most 250 ms. Running code is judged by its age and by its number, and both must agree.

Here each of eight workers has one connection, which a run holds for 8 ms. Each pair ran for 15 s side by side, on a crowded machine. The workers that take turns have two processors.

| runs a second, and where they wait | p99 in turn, ms | p99 with warmth, ms |
|---|---|---|
| 300, in a commit | 66 | 77, and 17,400 before |
| 300, in a call | 77 | 108, and 7,030 before |
| 300, between steps | 56 | 83 |
| 600, in a commit | 111 | 210 |
| 600, in a call | 96 | 171, and 18,000 before |

So the harm is bounded, but is not nil: a worker finds its limit by running into it, ever more rarely. Of five more loads without a partner, on a busier machine, four had a p99 of 118 to 253, and one of 584.
With the benchmark's calls of 20 to 200 ms, at 2,000 bookings a second on 25 partitions, 3 of 16 workers still took 83% of the bookings.

| tried | what failed |
|---|---|
| Only the number of running pieces | Each burst of the benchmark's calls chilled a worker. The busiest three took 28%. |
| Only their age, with an appetite that follows claims | New pieces hid the old. In a simulation one waited for 7 s. |
| The present rule, with late warm workers still going last | At 600 a second their runs fell on the workers that were cold for their backlog, and the p99 was 9.7 s. |

## Work that goes wrong

A worker whose calls fail at once is quicker than ever, and so [drew nearly all runs and their retries](../bugs/TV2-a-warm-worker-whose-calls-failed-drew-all-runs.md).
That was the second sickness that warmth made worse, so we looked for a rule that does not depend on the sickness.

**A worker is warm only while each kind of its work ends well and in its usual time.** Work that a worker takes either succeeds, is late, or goes wrong: an attempt fails or is put off, or a run fails or is blocked.
The meters above see the second. For the third, each name has a score for first attempts, one for second ones and one for later ones. A setback adds 4, a success takes 1 off, and at 32 the worker is cold as after a backlog.
So warmth draws about eight setbacks of a kind, and then those that are under way at each return, which is ever rarer. A cold worker takes turns, as all did before.

| not taken | why not |
|---|---|
| Any failure chills a worker | Not built. In most of our workloads 1.5% to 3.5% of calls fail anywhere, so no worker would ever be warm. |
| Count only successes as finished, in the appetite | Not built. Steps that succeed would hide a rare one that always fails here, and its retries would still come back. |
| Warmth passes from worker to worker after some seconds | Not built. It would bound even a sickness that shows nothing, but a sick worker would still get all attempts of its seconds. |
| Take warm workers back | With 16 to 60 workers a step would cost them 14% to 33% more, by the pairs above, and with four nothing. With 100 partitions and 60 workers, which filled the cores, the p99 was six times as long. |

What is left:

- Code that gives a wrong result as a success, or swallows its error, looks healthy. A warm worker spreads that to most runs, and not to its share.
- Under one in five attempts of a kind may fail at random in a warm worker. Their retries mostly succeed, but a step with one attempt has none.
- Where over one in five fail everywhere, as when most bookings are turned down, all workers are cold, and warmth gains nothing.

## The benchmark's reports

Each worker reported every 10 ms, and woke for that. Now all together report as often as four would, and each at least every 200 ms. With 5 partitions and 60 workers that alone took a step from 162 to 148 µs.
A run that has a fault on workers, or whose workers were started by hand, reports as before. So a killed worker takes no more with it, and the audit is as strict.

## Not taken

| option | why not |
|---|---|
| Each leader serves one regular worker, that of its oldest lease | A prototype's figures: 234 to 196 µs, with 48 partitions and 32 workers. Leaders choose differently, so with more partitions than workers all stay busy. And the others get nothing, ever. It seemed to leave runs waiting, but the two tests that failed wait for a *given* worker to get a run, which by our reading is the cause. |
| An order by a hash of the worker, on which all leaders agree | Not built. It knows nothing of a worker's room, and a node's claims for a Python worker are never late. |
| Warmth without an appetite, which a full worker just stops stating | Not built. A whole partition's runs would fall on it until it noticed, and it would then get no answer after which to say that it had room again. |
| No passing over of late workers, and no watch on calls | 145 µs against 150, with 100 partitions. That is too little for the risk. |

`TestWorkersShareOutPartitionsAndTheLastTakesAll` tells who serves a partition by who gets its runs. With warmth it took up to 31 s, and once failed after 44, so its workers are now kept cold.
`TestTheLastWorkerTakesAllFromWarmOnes` has warm ones.

## The price, and what is left

- The load is uneven: a few workers use most of a core, and the others about 1%. If a warm one dies, more runs wait for its lease, and more calls are made again.
- A worker that does not ask, or a new one among equals, gets one entry's runs in 3 s from each of its partitions, for as long as the warm ones have room. So a canary sees less than its share. Runs that only it can take reach it at once.
- That 1% is over half a core for 60 workers. We infer that it is mostly the [quick pings](silent-leaders.md) of three busy nodes, which are what lets a quiet client leave a silent one soon. They go to 64 clients of a node at most, so they were left alone.
- Up to three pieces of code are never a backlog, and a line of rare steps can hide among many slower ones of the same kind. Code that usually takes over half a second keeps a worker mostly cold.
- A cold worker still keeps eight dozing leases, and their parked claims.
