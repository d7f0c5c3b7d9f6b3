# KN36: a leader with lossy links kept the lead

Found by reading the design of gray failures. An independent test of the cluster then saw it with a link that dropped all large packets.

**Cause.** A suspicion needed all commits of a sample to be slow, and the verdict went by the shortest of five small pings.

**Fix.** A mean commit far above the usual raises a suspicion too. The measurement adds up to 32 pings of several packets, and counts
the time that those lose to resending. The cost is about 100 kB on each link in each round of an examination.

**Test.** `TestALeaderWithLossyLinksHandsOver`, which was expected to fail.

**A starved node** slept through those waits, and took them for its own stalls. A ping now also counts for up to 200 ms for each packet that the kernel has sent again, on Linux.
`TestAStarvedNodeSeesThatItsLinksAreLossy` had a link that only slept, which nothing could tell from a stall. It now has the kernel drop real packets. The hand-over was not tried on starved processes.

**Does the lead flap?** Only slowly. Three real nodes with three partitions took puts for about three minutes. With 2% of all nodes'
packets lost, no lead moved. With 8%, chance in the measurement caused three needless hand-overs. With 10% on one node, its lead left,
came back after 96 s, and left again 9 s later. Nothing was changed, since a hand-over loses nothing.
