# A long seed was taken for a runaway

**How it showed.** In CI, seed 106 with tight limits ended during its audit, with no broken check. By itself it passed, after 187 s of CPU. The log's first lines were lost,
so it is inferred that its limit of five minutes of CPU killed it, on a machine whose cores were all busy.

**Cause.** Such a seed has a backlog of hundreds of runs. In the variant that we traced, a partition lacked its majority for over half a minute, and users went on starting runs. Nearly 1,200 starts
then arrived together, fought over four counters, and waited for a relay whose channel holds four messages. They ended at a steady 20 a second. That took ten million events, where a usual seed has 1.5 million.

**A wrong guess.** Its heap was at `GOMEMLIMIT`, so we blamed the collector. The profile gave that 9%.

**Fix.** The check was wrong, since its verdict went by the machine. A seed now fails after 40 million events, which is what five minutes come to at the median of 7 µs.
It also fails once it has used more CPU than a minute and 100 µs for each event, so a loop within an event of a usual seed is ended sooner than before.
To bound the starts under way would have lightened the load, and was not done.

**Test.** `TestALongSeedOnASlowCoreIsNoRunaway`.
