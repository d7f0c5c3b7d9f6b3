# A snapshot is checked as it is sent

At `3eb67e4f`, a prototype's test rebuilt 2 GB in 33 s. The sender first read every value in the order of the keys, which jumps among
blob files, and took 13 s. The rest went at a fixed 100 MiB/s.

- **Files are checked block by block,** as the scrub does, in the order in which they lie on disk.
- **From format 7 on, a file is checked when it is first asked for.** The offer has only its size, and each chunk brings its sum. The sum is still
  taken before the check, and no byte leaves before both. A node of format 5 wants all sums in the offer, so until the raise they are taken first.
- **A transfer still resumes.** The receiver names the sum of its copy, and gets a chunk without data if that is right.
- **A chunk that met no queue is free.** If it was asked for, sent and synced within 3 ms of the quickest, it does not count against the 100 MiB/s.

A setting for the rate would have to be right for each link and hour. No throttle at all would keep 2 MiB queued in front of Raft's messages on any link that is the limit. Neither was built.
A backup is still read value by value, since that also shows that its files belong together.

## One budget for a node

Each transfer had its own 100 MiB/s, and free chunks on top. So an emptied node of `cold.json` fetched six partitions at once, and in a prototype's run
the cluster fell to between 6,000 and 76,000 of 82,000 steps a second. With 128 MiB/s for the whole node it kept 54,000 to 68,000. That run also had a
shorter look ahead, slower scans after a split and workers' headroom, so it is no figure for the budget alone.

- **The 128 MiB/s are the node's**, in equal shares. Beyond 32 transfers a share shrinks no further, since its sender would take the gaps for silence.
- **A chunk is free only on a node that is not short** of cores or reads, by the reading that [switches on rows](rows.md). The prototype had no free
  chunks at all, which would make an idle cluster take 200 s for 26 GB, and six hours for a week's history.
- **A split's scans rest three times as long** on such a node, and so take a quarter of a core each.

One transfer at a time would end each sooner, and leave less log to replay. Waiting offers would hold their senders' files and logs. To have replicas wait before they ask to join [was tried, and taken back](catching-up.md#rebuilds).
