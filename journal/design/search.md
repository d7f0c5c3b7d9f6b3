# Tags, searches and bulk actions

Runs were found by walking one list, newest first. A rare workflow cost a pass over all rows, a status cost a load of each run, and `workflow ls --id`
timed out among 5 million. Nothing could be found by a customer's name, and a loop of cancels died with its client.

## The indexes

A finished booking stored 866 bytes against a target of 750, and might not get 3% slower. So the question was what can be indexed without a row for each run.

| option | verdict |
|---|---|
| An exact row for each run's workflow, status and wait | Not built. Merely rewriting a run's listing once had cost 7% of a replica's work, and a status changes about eight times. |
| A mark for each workflow and second | Not built. At the peak, a page of a rare workflow would still pass 3,200 rows for each run that it finds. |
| Exact rows for the first few runs of each workflow in a second | Not built. A quiet cluster pays a row for every run, and a run's expiry would have to read it. |
| **Timelines: a bit for each 16 ms of creation, for each workflow, ending and kind of wait** | A row of 136 bytes covers 16 s, so five of them add about 0.02 bytes to a booking at the peak. A bit is never cleared, so a split need not touch them. |
| **A count of live runs for each 8 ms of a cohort** | It finds stragglers among ended runs, for which a bit that is never cleared is no use. It goes with the cohort's last run. |
| **The runs' own rows for a prefix** | Free, and exact for format 5 too. The price is that such a list is in the order of ids. Sorting by time would mean loading every run with the prefix for each page. |
| **An exact row for each tag** | Only a run with tags pays. It also gets one for each signal that it awaits, so a large shipper's few unpaid bookings need no loads. |

All lists but the runs' own have one order. A search with several tags walks each for 64 rows in turn, and looks each row up in the others.
A leapfrog join was the first design, but its peeks can each run into a stretch of deleted rows, and a time slice then ends with no progress that a page token could express.

A timeline's row outlives its runs by their own chores' times, and not by the retention. The first design used the setting, and would have lost runs from lists when it was lowered.
Runs of format 5 have no bits, so timelines say "perhaps" of all times before the raise. Nothing is rewritten.

The statuses *ready* and *running* still have only their short lists, up to 64 runs. Beyond that they load the live runs, under the page's budget.

## Bulk actions

One command goes to slot 0, and an order travels through the partitions, so a client that dies leaves no action half begun. Each partition bounds the action by its own clock
when the order comes. The first partition's clock would have left out acknowledged runs wherever another was ahead. A turn finds up to 128 ids, and the next loads,
judges and treats them, so a slow disk's rows are fetched in between. Both halves of a split keep the place, and the lower keeps the counts.

Shares first expired by themselves. An action that outlasted the retention would then have lost the counts of its quick partitions, so retention now begins with a last round.
The fuzzer found that [a recovery could lose that round](../bugs/bulk-share-left.md).

The rate is shared by slots, so runs that crowd into one partition are treated more slowly than asked. Passing a baton would fix that, and would make a large action as slow as one partition.

## Figures

One node with one partition, its worker and its client shared three cores of a crowded machine, and the files were in the page cache. It had 2 million bookings of 30,000 shippers, drawn by Zipf's law,
of which 40% waited for payment. Three million delayed runs of another workflow were added for the last column, which was taken under 2,000 short bookings a second.
Each figure is the median and the worst of 11 first pages of 100, in ms.

| filter | 2 million, idle | 5 million, under load |
|---|---|---|
| one shipper's unpaid bookings, of which there are 212 | 1.7; 9.6 | 15; 179 |
| their count | 1.3; 7.0 | 20; 54 |
| none | 1.0; 1.7 | 3.3; 184 |
| a workflow of one run in 5,000 | 20; 23 | 60; 86, with a short page |
| the slowest of six statuses | 1.1; 1.8 | 2.8; 15 |
| an awaited signal | 1.1; 1.6 | 5.3; 29 |
| a prefix of the id | 1.2; 3.1 | 5.2; 58 |
| a text that no id has, which gives only a cursor | 51; 54 | 67; 71 |
| two long lists that never meet, likewise | | 67; 114 |

The last column began while the short bookings had a p99 of 257 ms with no search going on. Its three figures over 100 ms are of the first three filters that were tried, and were not profiled.

Canceling the largest shipper's 113,274 unpaid bookings, each with a compensation, took 56.8 s at the default rate. The p99 of 2,000 short bookings a second went from 10.4 to 16.1 ms, and their worst from 32 to 50.
Some seconds after its end there was one stall of 0.8 s, at which the node's log names the scheduler. The dry count took 8.1 s under that load. This was one run.

`BenchmarkPeak` took 97, 81 and 82 µs of CPU for a booking before, and 79, 84 and 91 after, in turn, so the machine's noise hides the change. In the profiles, saving a run went
from 16.6% to 18.9% of apply, mostly for the timelines. Apply is about 43% of the nodes' CPU, so that is about 1%. The stored bytes above are computed, and were not measured.
