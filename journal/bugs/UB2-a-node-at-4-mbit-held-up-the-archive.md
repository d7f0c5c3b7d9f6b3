# UB2: a node with a link of 4 Mbit/s held up the archive

An independent test of the stores gave one node of three 500 KB/s to the shipper, beside 2 MB/s of writes. After 70 s the newest instant was 65 s old. The last release did that too.

**Cause.** A node was left only after a read of over 3 s, and each partition was always read from the same one. Nothing compared the nodes.

**Fix.** A log is read from the node whose last read of that log was quickest, in powers of two from 100 ms on. A measure lasts a minute, so a slow node delays about one read in that time.
To suspect a node after 3 s of reading for one mark was rejected: while catching up, all would be suspects, and the slowest would get unbounded turns.

**UH1.** The first fix kept one measure for each node. A test of it found that all partitions then chose one node and filled its link: with three equal links of 16 Mbit/s and no fault, the archive fell 43 s behind. Each partition now goes by its own reads.

**UH2.** That test also restarted the two quick nodes in turn. They stayed suspects for a minute, so the slow one had all the time that it needed. A node that fails at once is no longer suspected, since it costs nothing to ask it again.

**Test.** `TestALogIsReadFromItsQuickestNodes`.
