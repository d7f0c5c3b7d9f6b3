# Tests that fail now and then

At `3933419`, `make test` failed at the first try from a fresh clone, and in all of ten runs with four suites side by side. Each failure was
treated as a bug in the product until it was shown to be something else. [bugs.md](bugs.md#what-the-flaky-tests-were-hiding) has those that were.

    make stress                                              # 20 runs, 4 at a time, on 4 cores each
    make stress STRESS_RUNS=200 STRESS_CORES=1 STRESS_TESTS='./internal/backup -run Restore'

Each suite is held to its own cores, and gets a network namespace where that is permitted. The logs of failed runs are kept, and the summary counts each test's failures.

## The disk is what suites share

One fault test found a push `unavailable` after 8 s, during a split without faults. We first read the driver and the gateway for a way to lose a request, and found none.
Then we timed a sync beside the split. On two crowded cores, in nine runs, a sync took 10 to 17 ms on average, and the slowest request took 1.0 to 1.9 s.
A trace showed why: **the upper half waited for about 74 syncs in a row**. And this machine's syncs do take 100 ms for seconds on end, while Go links test programs.
The log of the original failure was gone, so that this was its cause is inferred. Slowing the syncs gives the same failure.

| added to every sync | the slowest request of a split, before | after |
|---|---|---|
| 50 ms | 4.9 s | 2.2 s |
| 100 ms | failed at 8 s | 3.5 s |
| 200 ms | failed at 8 s | failed at 8 s |

Each is one run. Most of those syncs were of files that nothing durable refers to yet: the tables of a flush before the manifest names them, a checkpoint, and the draft of the new
member's folder. Their order does not matter, so `durable.Batch` puts them off and then makes them side by side. The same takes a founding from 32 syncs in a row to 7.

| option | why not |
|---|---|
| Give the test's requests more time, or put its folders in memory | That would hide a pause which users with slow disks would meet. |
| Sync every flush's tables side by side | It may delay the log's own syncs, and we had no quiet machine to measure that on. Only a flush that a split waits for does it. |
| Let the new half serve before its folder is durable | Its votes and its log must survive a power cut. |

About 30 syncs are left in a row, and 12 of them are the opening of the new replica, mostly inside Pebble.

Other failures came from the same place: a time-out of the product that covered many syncs. To look for more, we ran the packages that use a real disk against a copy of
Pebble that sleeps 100 ms in every sync.

## A machine that is suspended

In one run the checker found two live leases on one job. By the wall clock that run took 35.9 s, and by the monotonic clock 30.9 s: the virtual machine had been suspended.
A new leader rightly counted the five seconds toward the leases, and the record, which used the monotonic clock, did not. It now takes the later of the two clocks.
The benchmark's TypeScript worker mixed the two clocks as well, which we infer was why its audit once found timers early by 10 to 19 ms.
The record of `make verify` still uses the monotonic clock alone.

## Mistakes of the tests themselves

| test | cause |
|---|---|
| `TestAHandshakeHasABound` | Its server closed with the body unread, so the client saw a reset. |
| `TestScripts`, the script `workflow` | Its loop ended at any step that waits, and a step in another partition does so for a moment. |
| the tutorial | `cluster wait` told its progress on standard output. It now uses standard error, as `backup` does. |
| `TestAStaleReadAfterAStepAsksTheLeaderOnce`, `TestAStaleReadThatGoesToTheLeaderFindsTheNewHalf` | They counted attempts, also those from before the partition's first entry. |
| `TestANodeThatMissesARevocationIsNoWayIntoTheOthers` | The node that was to miss the news had heard it. We infer a gossip call that was under way when its new connections were stopped, and now end those calls too. |
| `TestTypeScriptsOwnTests` | All tests of one suite stood still for 9 s, and one ran out of time to connect. We infer that the test of many requests held their event loop, and now run it alone. |
| the simulator's seeds 75 and 118, once the runs were at their full rate again | Users stop starting runs when limits hold back 80, but did not count starts that were on their way. After an outage over 300 arrived together, and needed more than two minutes under their limit. |

## Not explained

`TestAfterARecoveryThatLosesWritesNothingWaitsForEver` twice waited in vain for its runs to end, on a very busy machine, and once more with slow syncs. It then passed 14 times in
a row, with up to 100 ms added to each sync, though it needed 241 s at that. A run that never ends has not been ruled out. The test now names the runs that are left.
