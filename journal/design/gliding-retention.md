# Retention that glides

Once retention began to delete, appends stalled. A prototype's study measured a p99 of 166 to 335 ms, where it was 10 before, and 1.2 to
1.7 s with cold files. It found two causes.

**The retentions' clock moved once a second**, with each answer of the directory, so a second's trims came due together. The prototype
asked every 20 ms, which took the p99 from 113–202 ms to 19–29, but costs fifty reads of the directory a second for each partition.
Instead the leader stamps the earlier of that answer and a second ago. An earlier time is always safe, so no format changes. What the
cluster's retentions remove lasts about half a second longer on average, and clean-up shows as a second overdue.

**A trim searches its records on the loop**, and each read names the next. So while the store is cold, the search is *rehearsed* from
memory a quarter of a second early, and again whenever what it lacked has come (`state/rehearsal.go`).

| reads of records on the loop, for 800 trims of cold streams | |
|---|---|
| no rehearsal | 4,296 |
| rehearsed as an ordinary attempt | 1,200 |
| with its rows not counted as used | 208 |

An ordinary attempt marks its rows as used, and the store drops those first. What is left are trims that came 9 ms later than they were
rehearsed for, and went one record further.

`stress append --nodes 1 --streams 40000 --retention 16s --for 14s`, at 5,000 appends a second, on three cores of a crowded machine.
Each is one run, with under 1% stolen. The two changes were not timed apart.

| p99 in ms | undisturbed | while retention deletes | reads on the loop for an append | nodes' µs for an append |
|---|---|---|---|---|
| before (`6c4d42c2`), cold | 16 | 123 | 0.10 | 135 |
| after, cold | 24 | 18 | 0.01 | 160 |
| after, warm | 351, for a reason that was not found | 19 | 0.09 | 159 |
| after, cold, with 100,000 streams and 40 s (`e8a2ad09`) | 22 | 31 | 0.02 | 168 |
