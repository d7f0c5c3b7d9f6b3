# `cold.json` at its full load, left to drain

It ended after 1,180 s, and passed all fourteen checks of its audit. Its load lasts 180 s. So the million bookings that an earlier run had left
unfinished (KN56) were most likely only late. The collapse (KN25) remains.

The command was `tidewell bench workloads/cold.json --nodes 3 --partitions 5 --drain 30m`, once, at `7cdfb254`, with the split and the wiped disk.
The nodes' folders were in memory, since the disk was too small, with the file's 0.5 ms for each read. Other tests crowded the 32 cores
throughout, so these are observations and no figures. The host stole 0.05%.

| what | seen |
|---|---|
| Bookings that ended | 3,780,484 |
| Steps a second, of about 81,000 offered | 19,200 in the first minute, 5,500 in the fifth, and 22,000 in the seventeenth |
| The longest time to reserve | 1,120 s |
| A node's memory, of 1,536 MB | 1,310 MB at most |
| Entries that were slow | 3,853, of which 3,064 waited for reads |

So the cluster still does less work while it is far behind, and recovers as the backlog shrinks.
