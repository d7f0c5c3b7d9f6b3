# The test of a large snapshot depended on real time

`TestLargeSnapshotUnderLoadIsSentOnce` failed once in 59 repeats, on its premise: 130,600 bytes were written during the transfer, and it needs 131,072.

**Cause.** The test's time is virtual, but Pebble compacted in the background, in real time. The transfer's length follows the number of files.
In 60 runs, four at a time, the leader ended with 33 to 57 tables, and 130,200 to 148,800 bytes were written. The two runs with the fewest tables fell short.

**Fix.** Its stores are `repeatable`. All of 60 runs then had the same trace, with 142,800 bytes. Its seed, load, delays and limits are unchanged.
It still fails if a leader keeps no more log for a large snapshot than for a small one.
