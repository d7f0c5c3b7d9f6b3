# Bounded backlogs were built, and withdrawn

With a bound of 12 on the queue of runs, 17 of 768 simulator seeds failed. Twelve fell short of the pace that a backlog must keep, and five were killed, probably at their limit of CPU.
[A review](../runs/overload-review.md) had taken the first such failures for a fault of the check, and had changed it. That was not enough.

We have not found the cause. One guess is that a partition's small share fills with runs that another limit holds, and so keeps out those that could go on.
To drop the bound from the workload would have hidden that. So the feature went, with its tests, and the simulator's wait is as it was before.
[The patch](../alternatives/bounded-backlogs.patch) applies to `82ee524f`, and needs `make generate`.

A second reader compared what is left with `2930798a`. The limits' protos, views, commands, SDKs and page are the same as there.
The withdrawal had also taken four rows of `verify/README.md` that were about other checks, and had left half of a comment in two drivers. Both are mended.

## Other failures that are open

- Chaos seeds 1 (8 partitions) and 53, on crowded cores: about 1,000 steps wanted two keys, and one attempt in 100 was recorded. A visit lasts 1.5 s, and its step may wait longer for its turn. It then goes to the back of the line. That is from reading, and was not reproduced.
- Chaos seed 10 with 60 partitions: growing to five replicas took over the 90 s that it has.
- The conformance suite's Python process once died of a segmentation fault in CPython 3.11's `_PyObject_GC_UNTRACK`. The cause is unknown.
