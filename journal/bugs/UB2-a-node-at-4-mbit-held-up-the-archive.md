# UB2: a node with a link of 4 Mbit/s holds up the archive

An independent test of the stores gave one node of three 500 KB/s to the shipper, beside 2 MB/s of writes. After 70 s the newest instant was 65 s old. The last release does that too. It is open, and `make open-checks` shows it.

**Cause.** A node is left only after a read of over 3 s, and each partition is always read from the same one. Nothing compares the nodes.

**Two fixes were taken back.** Both read a log from the node whose last read was quickest, in powers of two from 100 ms on, and both made this check hold.
A test of the first (UH1) gave three nodes equal links of 16 Mbit/s, with 12 partitions, 3 MB/s of writes and no fault.

| the measure | the newest instant's age there |
|---|---|
| none, as before and now | under 6 s |
| one for each node | 39 to 43 s, since all partitions chose one node |
| one for each node and partition ([the patch](../alternatives/quickest-source.patch)) | 40 s, in one run |

My guess for the second is that any uneven spread takes some read past 3 s, which makes a suspect, and so a more uneven spread. A stall with no fault is worse than one that needs a slow link.
A fix would have to weigh how far the mark is behind, and not single reads.

**UH2 is fixed.** The same test restarted the two quick nodes in turn. They stayed suspects for a minute, so a very slow one had all the time that it needed. A node that fails at once is no longer suspected.
`TestOnlyANodeWhoseFailureHasCostTimeIsAskedLast` shows that.
At first "at once" meant 1.5 s. A test of that (UM5) had a node's connections fail after a second, and the archive fell a minute behind. It now means 50 ms.

**UM3 is open.** If the two quick nodes freeze for 12 s each, they are suspects, and the very slow one again has all the time that it needs.
So is **UO2**: UH2 comes back if a refusal takes over 50 ms to reach the shipper. No bound on one failure's time suits both that and UM5.
