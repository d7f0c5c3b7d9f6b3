# Idle iterators keep large values in memory

This is open. Nothing was lost, and no answer was wrong. An independent test found it just before the release, and `0e9c1ae0` has it too.

Three nodes of 512 MiB had 96 partitions and no fault. After 611 puts of 1 MiB, their peak was 484 MiB. Six callers then read each value twice.
The client's node went to 867 MiB in 17 s, still had 715 after 14 s of rest, and collected garbage 30 times a second. A container's limit was not tried, and would probably have killed it.

Values of 32 KiB on 96 partitions peaked at 474 MiB, and values of 1 MiB on 24 partitions at 486. So it takes both.

**The cause.** A heap profile had 463 MB under Pebble's reader of blob files. An open iterator pins up to five blocks of values, whatever the size of the block cache, and such a block is as large as its value.
Each replica keeps its loop's iterators and up to 32 idle readers until a flush ends, and reads bring no flush about.

`TestLargeValuesThatWereReadLeaveTheMemory` shows it for the loop's iterator. Its control has a flush after the reads, and passes.

**A fix** would close a reader once it has read a large value. It was not tried.
