# Small moves waited in line like large ones

`chaos --seed 10 --partitions 60 --seconds 120` failed twice, since a drain, and a growth to five replicas, outlasted its 90 s. The cluster made 0.6 moves a second.

A node took part in two moves at once, whatever their size. In the logs, growing a partition of 2 MB took 5.3 s, of which its two copies took 1.2 s. The rest was
waiting for roll calls, flushes and changes of members, and the controller's next survey came on top.

The move of a partition with under 32 MiB and 500 commands a second now counts as a quarter, so a node has up to eight. The cluster's bound of 32 stays.

Giving all moves that room broke copysets: from 6 nodes to 12, 19 of 48 partitions lay apart, where the test allows 12. A new node was full before any replica could follow its group there.
So a move that only evens out load, and that follows no group, still begins only while its target has fewer than two.

`TestANodeTakesMoreMovesAtOnceIfTheyAreSmallAndQuiet` has the numbers. [The review](../runs/one-link-review.md) has the chaos run.

## The controller waited for hand-overs

With that room the growth still failed once. Its logs show 12 to 22 moves under way, so they were not serial. But the controller's round waited for each hand-over of a lead,
and there were 36, of up to 5 s. No move was begun or recorded meanwhile. Rounds now go on, and only further hand-overs wait: `TestRoundsGoOnDuringAHandOverButBeginNoOther`.

The rest of a move's 20 s was on the starved nodes: about 3 s for the checkpoint, 4 s to fetch its 60 files, and six changes of members.
