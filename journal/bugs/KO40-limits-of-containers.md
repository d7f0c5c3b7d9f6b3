# KO40: a container's limits were overlooked

Found by reading what the code assumes of its surroundings.

**How it showed.** It was not seen in a container. By the arithmetic, a node under a quota of one core saw at most a third of it in use.

**Cause.** A node divided its CPU time by the runtime's processors, which are at least two, and one more for the vigil. It ignored `memory.high`. A replay had 1.5 GiB of caches and changes in any container, and no command but the node told the runtime of a limit.

**Fix.** A node reads the quota and `memory.high` of its control group and those above. Backups, shippers and restores set the runtime's limit, and scale their caches and transfers.
With a `GOMEMLIMIT` of 384 MiB, the restore of 2 GB from an archive peaked at 316 MiB, and its shipper at 321. Before, they took 1,104 and 415, without that variable.
No real limit was tried, since the machine had no container engine, and its control group for memory was not ours to change. Idle replicas' filters and up to 1,024 watched keys of each replica are still in no budget. `scheduleReminders` was not changed.

**Tests.** `TestTheLimitsOfControlGroups`, `TestAProcessThatUsesItsQuotaIsFull`, `TestTheVigilsProcessorIsNotCounted`, `TestTheLeastLimitIsTheMemory` and `TestAReplayWithLittleMemoryFetchesOneFileAtATime`.
