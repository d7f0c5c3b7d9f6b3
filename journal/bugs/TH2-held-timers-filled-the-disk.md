# TH2: timers that were held back filled the disk of an idle node

An independent test of the new rules for full disks found it, before their release. With 32 partitions, 24 MiB free and no client, the disk lost 0.5 MiB a second until the replicas stopped.

**Cause.** A partition with a held deadline made an entry every 400 ms, to learn whether there was room again. Those made the node's shared log grow to its full size.

**Fix.** The leader knows the shortage without an entry, and makes one only when that has eased. The search for the deadlines that go on looks as far ahead as any idle partition's.

**Test.** `TestHeldTimersMakeNoEntriesAndFireOnceThereIsRoom`.
