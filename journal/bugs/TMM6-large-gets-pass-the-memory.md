# TMM6: large gets from many partitions at once pass a node's memory

Found by an independent test of the fixes of memory. It is open, and `make open-checks` shows it.

**How it shows.** One client's 700 gets of 700 kB took a node of 512 MiB to 547 with 64 partitions, 591 with 128, and 669 with 256.

**Cause, from reading.** `readBytesPerRound` is for each partition, and nothing bounds the sum. All partitions encode their replies before the gateway can count those.

**What would mend it.** One budget of the node's for the large replies that are being made. No fix has been tried.
