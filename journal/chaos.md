# Judging the promises from outside

`make chaos` runs clients and workers of every kind on real processes under overlapping faults, and checks what they
sent and got back. The checks were written from the design and the SDK's documentation, before reading the server.

## One idea: every value is unique

Then whatever is read names the request that wrote it, and one question covers lost writes, double effects and false
refusals: how often does this value show in the end? Once if it was acknowledged, never if it was "not applied", and at
most once if its outcome was unknown. For a key the evidence is two watches, and for a stream its final contents.

Transactions and workflow steps all *tally*: read a stream's count, raise it, append a record, and report the count that
was read. That is the record's offset only if every tally was atomic, applied once, and read the latest count. A record that no
run's history tells of is an effect that leaked.

A worker writes down each step that it begins or hears of, with one write to a file, so a kill loses nothing. A step ran
again if its lease was checked after any worker had been told of its record.

## Linearizability

The first model gave Porcupine a plain register. In 4 of the first 12 runs, the search for some key ran out of its
minute. During an outage up to 40 requests wait for the same few keys, and all of them overlap.

Fewer clients would have hidden that, and tested less. But versions already tell the order of a key's writes. So the model
now allows only the next write, and only once every read of the present value has been placed. That accepts no history that
the plain register refuses. The same four records pass, and the two that were timed took 2 and 4 s for all checks.

## What the faults may do

Any number of nodes may be down or cut off at once. Only one clock is wrong at a time, and disks are lost only on a
minority, and only once the last have been rebuilt. A flipped bit can lie unnoticed for ever, so after one, no other node loses its disk until that
node's is wiped. A fault that harmed nothing, as when another had left its target idle, is aimed again, and fails the run after eight misses.

## What it found

Two bugs in Keelson, which bugs.md tells of, and one in the lab: a node that was paused in the middle of an order could not be
resumed until the order had timed out. After the two fixes, 72 runs of 80 to 120 s passed, with 28 million recorded operations, on
32 cores that were very busy with other work. Three of them had the race detector on. The only other run that ended in that time failed by the lab's bug.

## That it can fail

`TestEachLieBreaksItsPromise` doctors a good record in 53 ways. Six of the simulator's planted bugs were also run on real
processes, once each, by hand:

| planted | `make chaos`, 45 s | `internal/lab/trials` |
|---|---|---|
| no fsync of the log | the cluster did not heal | not run |
| no duplicate detection | some runs never ended | caught by the lost replies, but not by the 40,000 steps |
| a stale read ignores its session | stale reads went back 1,588 times | caught |
| a relay message applied twice | promise 4 broken | not run |
| a read without ReadIndex | not run | caught: a minority answered |
| an old disk votes | not run | caught |

A step that is sent again meets its own record in the history, which is presumably why the 40,000 did without duplicate detection.

## What it cannot see

- A lease is counted from before its pop was sent, and durations get 2 ms of slack. A smaller overlap passes.
- A seed fixes the cluster's shape and the order of faults, and not the interleaving. To replay a run, use the simulator.
- Forks, schedules, scans, redrives and retention are not among the workloads.
