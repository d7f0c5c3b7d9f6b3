# The archive under test

An independent test of the archive followed its manual on real processes, with a folder and with SeaweedFS. Twelve clients wrote keys, records, jobs and runs, and
noted when each was sent and acknowledged. A checker of its own held each restore to that record: nothing twice, nothing sent after the mark, and nothing kept
that was sent after a lost write was acknowledged. It then woke the sleeping runs, and demanded each commit once and one key for each run's charge.

## Finds

| what | cause | fix |
|---|---|---|
| A shipper that was pointed at another cluster's store deleted part of that archive, by its own `--keep`, before it was refused. | The first prune ran beside the first mark. | No prune comes before the cluster has answered and the store is known to be its own. It does not wait for a stored mark, since a full store may need the prune first. |
| With a base's pin missing, a restore went back to the base, up to a day, and said nothing. | The base passed for a plain backup. | A backup after the last pinned base is a base if a mark has its id. A restore that takes a backup warns of later marks. |
| After a lone node was put back to a copy of its folder, the status and the metrics told of instants that no restore could reach, until the next base. | Each start on the copy wins the same term. If the new logs had outgrown the lost ones, the shipper joined the two. | A mark has the checksum of each of its entries, and the next shipment reads that entry again. |
| Against the last release's nodes, the shipper said only that there is no such method. | | It says to upgrade the node. |

## What held

The checker passed after splits, a drain, a killed and a frozen node, followers that take rows, a vouch, a recovery, a restore under a running shipper, a raise from
format 12 with the shipper frozen for 15 s, a refused command, gaps with `--keep-log 1MiB`, a full folder and a bucket that was frozen for 20 s. It also passed
with shippers, prunes and restores killed at random, with TLS and tokens, and from a plain backup in the store. Amid the faults of nodes, with a mark every 2 s, the newest
instant was at most 7 s old. Missing and changed packs, marks, files and records were each named, and founded nothing. Programs of this release and of the last did no work in the
restored cluster, and those of this one said why.

**Overload.** Three nodes on four crowded cores were offered 35,000 steps a second and did 14,600. Marks were at most 13 s apart, and the audit passed. So that
run did not collapse. Failed attempts can pause the healthy partitions for a fifth of the time at most, if one leader always takes over 0.8 s to answer.

## The changed tests, by a second reader, a model

The tests of a raise set the older log's time to 5 s, which was the constant, so they are as strict as before. But nothing held the default to its minute, and a test now does, in
virtual time. The changes to the tests of monitoring, of rights and of the catalog only add checks.

The simulator's first twelve seeds had gone from 79 s to 128 s. A profile of those has the archive's task at 0.5% of the CPU. Twenty seeds took 314 s of CPU and
25.5 million events with it, and 348 s and 24.9 million without. Seed 11 alone takes over 50 s either way. So the task was left as it is.

The archive's own tests spent half of their CPU in the kernel, much of it creating the nodes' files, and most now keep those in memory.

## Leads

- A restore that is repeated while a killed one is still founding can say "no cluster was founded: the node already belongs to …". The next repeat tells the truth.
- A restore of an old instant that the shipper prunes meanwhile would call the archive damaged.
- `cluster refuse --force` for an entry that one replica had applied before a mark should be a gap. A restore would fail on the digest.
- A `vouch --all` just after the nodes' start once left one of three groups out. The shipper made no mark until that had a leader, as it should.
