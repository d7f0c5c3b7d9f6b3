# Leaders took full cores for slow links

The benchmark found it with 100 partitions and 60 workers on eight cores. Leads changed 165 times in one run.

**Cause.** Pings wait for cores too, though they leave out the time in which no timer runs. On a loopback they took 16 to 209 ms, and often over twice as long as a peer's. All of a node's leaders share one measurement, so many left at once.

**Fix.** While a node's cores are full, its links count as slow only if a round trip is over a third of what a commit takes now. [The design](../design/after-a-power-cut.md#full-cores) has the figures.

**Cost.** A leader with full cores keeps the lead behind slow links while its commits take three round trips or more.

**Test.** `TestTheLeadMovesOnlyWhereItIsMuchBetterOff`, with "pings that wait for cores" and the two cases after it.
