# The filter of ids, kept iterators and small rows under test

An independent test of the store found no wrong answer, and two faults of memory. Both came from reading and adding up, and neither was forced on a real node, which takes tens of millions of ids.

## The budgets did not add up

Filters had a fifth of the memory, and catalogs 640 MiB for each 4 GiB besides. The runtime's limit is 90%, so a node with everything full had no room for garbage.

| the node's MiB | 512 | 1,536 | 4,096 | 8,192 |
|---|---|---|---|---|
| all budgets, before | 86% | 94% | 89% | 88% |
| after | 71% | 78% | 74% | 72% |

The two share the fifth. Catalogs come first, up to their own bound, since a filter loses its use slowly: with a byte for each id it still spares four reads in five. With 50 million sleepers in 8 GiB, the filters
keep over 400 MiB. A fixed cut of either would have cost every node, also one that has only sleepers or only history. `TestFiltersYieldTheirMemoryToTheCatalogs` shows it, and two gauges tell an operator.

## A saved filter was read whole

It was folded only afterwards. So a node that was restarted with less memory, or rebuilt from a larger one, held all of it at each start: a fifth of 32 GiB does not fit in 4. It is fitted while it is read.
In `TestAFilterThatWasSavedWithMoreMemoryIsNeverHeldWhole` it took 146 kB for a budget of 30.

## What held

The recorder's tables are too small for a saved filter, which begins at 49,152 keys. So a load of its own kept a model of run ids, idempotency keys and values, and checked each answer. It ran on three nodes of 512 MiB, each with its own ext4:

1. `c0b31c01` founded and filled the cluster. The nodes went forward, back and forward, and an old one was rebuilt from its peers. Then came the raise.
2. There were power cuts of one node and of all, also in a split, a full disk, damaged tables, a second split, and kills of a majority. Ended runs were kept for 20 s, and their ids used again.
3. A backup was restored, the load went on through a power cut, and every id, key and value was asked for once more.

| run | ids | checked calls | wrong | a node's peak memory, MiB |
|---|---|---|---|---|
| before the fixes | 480,500 | 3,995,888 | 0 | 456 |
| after them, with `--follower-rows always` | 762,224 | 6,342,235 | 0 | 474 |

Three rounds of the recorder ran with `--ext4 --cold`. The two before the fixes broke only D51: terminated runs listed the compensations that they owed. Format 13 does that on purpose, and the recorder's rule is from format 12.
The round after them broke nothing.

We guessed that a follower which takes its leader's rows would never get a filter, since it looks for nothing in vain. It does get one: it executes one stretch in 32, and had filters as large as its leader's after a minute.

## Changed tests

A second reader, a model, read the store's diffs. Two lines were replaced, one for a new argument and one to draw tiny budgets. No check was lost.

## Leads

- A filter yields memory only when its table is flushed. So the filters of idle replicas can keep a node over the fifth while its catalogs grow.
- A replica that only reads keeps up to 32 readers until its next flush. With few descriptors, their files might keep the node's file cache crowded, which stops all reading ahead.
- The scrub's pace was read, and not run on over 500 GiB.
