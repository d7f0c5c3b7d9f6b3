# The checks of format 13's rules

## The reproductions of known bugs

The 192 checks of known bugs ran once at `c16c66bb`, seven at a time on a crowded machine. 178 held. These did not:

| checks | result | why |
|---|---|---|
| LG2, LG3, OP4, OP7, OP9 | not checked | They are about one replica on several nodes, which is refused. LG3, OP4, OP7 and OP9 held on a build that was patched to found in format 12. LG2 needs the balancer to spread lone replicas, which it no longer does. |
| LD12, LD14, PT24, PT29 | not checked | They use that shape only to stop one partition. Ports to six, seven and nine nodes held, and each showed its bug on a build from before its fix. |
| BU11 | not checked | It needs the SDK of format 5 to connect, which is refused. |
| KN13, KN21 | broken | They raise only to format 9, whose entries must apply as in their release. With a raise to 13 in its place, both held. |
| TS8 | broken | It is an assumption now: the language runs `finally`. |
| US2 | not checked | It could not tell at `c0b31c01` either. Its run is blocked with the step's `SystemExit` and tried ever more seldom, which its README allows and its script does not look for. |

Of the twelve newer cases, RD1, RD2, RD3, US, PB1 to PB5 and PB7 held. RD4 founds two nodes, which is refused. Its port to six held, and showed the bug at `c0b31c01`.
PB6 is still broken: programs that meet a restored cluster wait in silence. It belongs with the archive. Controls were not run.

All 192 ran again at `5aa109e2`, nine at a time on five cores, and 177 held. The others are the fourteen above, with the same results, and LD16, [whose check is wrong](promises-with-rows-and-shelf.md#the-known-bugs).
The ports of LD12, LD14, PT24, PT29, KN13, KN21 and RD4 held, and so did LD16's replacement and the other eleven newer cases, PB6 too. Controls were not run.

At that commit `tidewell disaster` passed its audit, and lost 2.8 s. A shipper that [paces its reads](../design/archive.md) was killed 15 times at random points, under about 8 MB/s of log and a split.
It left no gap, and two restores each had exactly one instant of the recorded writes. With the default marks, the newest instant was at most about 6 s old in 20 s of samples.
At `6d62f679`, `make demo`'s run passed its audit.

## Independent tests

Each rule was tested on real processes by a model that had not written it. Two more tests then aimed at the first ones' fixes, and found as much again in values and in the barrier.

| test | its file |
|---|---|
| values that are read in part | [the rule](../bugs/values-in-format-13.md), [its fixes](../bugs/fixes-of-values-in-format-13.md) |
| keys, pipes, bounds and old SDKs | [keys](../bugs/keys-in-format-13.md) |
| races, popped jobs and time-outs | [branches](../bugs/branches-in-format-13.md) |
| refunds and the calls before them | [the barrier](../bugs/barrier-in-format-13.md), [owed refunds](../bugs/refunds-in-format-13.md), [their fixes](../bugs/fixes-of-runs-in-format-13.md) |
| one replica, logs and HTTP/2 | [nodes](../bugs/nodes-in-format-13.md) |
| backups in a bucket | [buckets](../bugs/buckets-in-format-13.md) |
| the instruments for cold state | [instruments](../bugs/instruments-in-format-13.md) |

The fixes of those two later tests were only read afterwards. The check of every promise by an outsider has not been repeated. The outside recorder of format 12 does not know the
compensations that a terminate now lists, and reports each as a breach of D51.

## The demo, and the check from outside

At `800b5fe2`, `make demo` passed its audit. One `make verify` had about 490,000 requests under faults: 126 promises held, none was broken, and 9 were not checked.

## Runs of the tests that failed

Two whole runs each failed in [one test of stopping](../design/flaky-tests.md#a-stopping-consumers-last-ack). All other stages of CI passed at `97224e6b`, which took 23 minutes beside some other work.

One `make test` at `89947adb` ran at a low priority beside eight other workloads, with a load average of over 400. Six trials failed in it by running out of time:
two of upgrades, two of quarantines, one of a recovery, and the one with 40,000 unanswered steps. Nothing in them was changed.

## What the rules cost the booking

`sprint.json` ran three times in turn with `c0b31c01`, on 32 EPYC cores that ran nothing else, each build with its own harness. That was done three times. Every audit passed, at 79,500 to 79,900 steps a second. No run was healthy.

| build | stolen, % | p50 to reserve, ms | p99, ms | nodes, µs a step | workers, µs | longest gap, ms |
|---|---|---|---|---|---|---|
| `c0b31c01` | 1.1, 0.3, 0.3 | 15.3, 14.6, 14.0 | 38.4, 32.4, 31.6 | 123, 119, 118 | 107, 106, 105 | 206, 187, 146 |
| `89947adb`, with all seven rules | 2.9, 0.3, 0.4 | 16.9, 15.3, 14.5 | 43.8, 36.1, 33.8 | 122, 122, 119 | 108, 108, 106 | 116, 212, 148 |
| `c0b31c01` | 1.6, 2.8, 2.2 | 14.9, 15.9, 16.4 | 36.9, 38.1, 47.1 | 122, 117, 119 | 106, 107, 109 | 75, 37, 37 |
| `800b5fe2`, with the later fixes and the stores' counters | 3.7, 3.4, 1.9 | 17.2, 16.2, 16.3 | 42.5, 37.9, 57.6 | 122, 120, 121 | 106, 104, 107 | 190, 103, 228 |
| `c0b31c01`, repeated | 17.6, 13.4, 6.9 | 38.1, 26.6, 19.2 | 111, 69, 70 | 122, 119, 117 | 101, 104, 103 | 233, 200, 64 |
| `800b5fe2`, repeated | 14.7, 7.7, 17.3 | 33.0, 23.4, 73.7 | 94, 60, 240 | 122, 123, 124 | 103, 108, 105 | 169, 212, 688 |

The second comparison was repeated because two runs lost over 3% to the host, and the repeat lost far more. So only the first is clean. By its medians the nodes take 2% more CPU, and the
p99 is 36 ms against 32. The final build still needs a quiet comparison.
