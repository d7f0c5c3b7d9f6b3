# Kept readers, a ring for small rows, and sizes that follow the data

These are the store's smaller parts of [the work on state that is larger than memory](cold-prototype.md).

**A split's child lost `ReadAtRandom`**, because it is opened before its partition is. So did the store that a restore writes. To set the option in each opener would have left
the next opener free to forget it. It is now a row that each flush writes, and a clone takes its source's.

**A fetch's readers are kept** until the next flush ends, as the loop's are. In the prototype three quarters of a fetch went to Pebble's iterators, and this together with no vain
fetches took a follower's CPU from 4.3 times its `Apply` to 3.7. Readers of ranges are still closed, since a scan pins many files.

**Small rows have a ring of their own**, with a slot for every 64 bytes. The prototype took a quarter of the cache for it, and chose the tables by their numbers. Here every table
but those that are read at random uses it. Taking even an eighth from the runs' ring made it miss 2,147 of 69,900 sleepers in its test, where under 350 are allowed. So the new ring
comes on top: 48 MiB on a standard node. Its gain by itself has not been measured, beyond a test in which runs push no small row out.

**The scrub** read 8 MiB a second, so a week of history took four days. It now reads the node's state in 18 hours, at between 8 and 128 MiB a second. 2.6 TB take 38 MiB a second.

**Segments** were merged while under 4 MiB, so a partition with 500 GB could have 125,000 files, where a node caches 32,768. That bound now grows with the table's history, from 8 GiB on,
up to 16 MiB, and a merged file up to 256 MiB. Five such partitions then have about 10,000 files if all are merged, and 160,000 at worst, if each flush writes just over the bound.
This is arithmetic: no store of that size was built. Descriptors are bounded by the cache of files whatever the count.
