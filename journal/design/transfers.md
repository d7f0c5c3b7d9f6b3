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
