# Backups in a bucket

A backup went only to a local folder, and `keelson backup s3://backups/monday` succeeded, into a folder named `s3:`. Losing the
region lost the backups with it. [The cut](backups.md) is unchanged. This is about where its files go.

## The library

minio-go 7.4.1. In a prototype it linked 19 modules and added 1.8 MB, where gocloud.dev with the AWS SDK linked 41 and four times the
code. The AWS SDK alone and Thanos's objstore were not measured. `keelsontest` holds a whole node, so only the command line imports it,
and `TestUsersBuildNoS3Client` keeps that so.

Its retries are off. They count tries and not time, and do not repeat an answer that breaks off. **Its list ends early, with no error,
when the context ends**, and a prune would take the part for the whole. `List` checks for that.

The endpoint has no default. With one, a forgotten variable would send a private server's key, and then the data, to a public address.

## The objects

| option | verdict |
|---|---|
| Stage a folder, and upload it | Needs a disk as large as the state, and reads everything each time. |
| An object for each file, uploaded in parts | A killed upload leaves parts that no list shows, and that are billed. |
| Names by hash | The hash is known only after the upload. The same name would serve both sides, and a prune could delete an object just as a backup finds it there. |
| **Pieces of 8 MiB, named after the backup that writes them** | One request each, which is whole or absent and can be repeated from memory. No name is used twice. |

Backups use the groups `backups/` and `files/`, and a prune deletes only names of its own pattern. An archive of the log can put `marks/`
and `log/` beside them, with the same `Create`, `List` and `Delete`. A base is a backup's number. It will need a way to keep a prune from a
base that marks depend on.

**Checking without a disk.** A folder's copy is opened as a store and read through. Here each new file is given to the same check of
blocks through a file system whose reads fetch pieces from the node. The check reads the index at the end, and then all in order, so a
piece is fetched once, and the bytes that were checked are those that are stored. Then Pebble's manifest is opened from the bucket, which
costs a few reads of 128 KiB, to see that no file is lacking and that the state is at the cut. Having the nodes check would cost the
cluster that CPU, and would miss the network. What is left out is the folder's pass over every value, which would read all old files.

**Two copies.** As with folders, backups take turns between two sides. The server copies a file to the second side. At first we did not read
that copy back, to spare the link. [That was wrong](../bugs/buckets-in-format-13.md): the server copies rot too. The second backup's timings
below are from before that read. A repeat still trusts an old object on its own side whose size and ETag are as they were, and only `verify`
finds rot there.

**A restore** reads each file once for all replicas. To verify first, as for a folder, and read again for each of three, would fetch four
times as much from another region. Staged files commit a node to nothing, so no promise changes.

## Pruning without a lock

restic's locks go stale by the clock, and a frozen command can wake after that. Grace periods have the same hole. Here:

1. A backup creates `N.begun`, which lists the older files that it may share. Then it lists again, and shares only from backups that
   are still there.
2. A prune deletes old records first, and then reads the claims and records. So either the backup sees that a record has gone, or the
   prune sees the claim. It repeats that reading until two listings agree, since a file passes from a record to a claim to the next record.
3. It deletes only objects that it had listed before that reading, so their writers' claims or ends are in it.
4. To give up on a backup it creates `N.ended` itself. The backup needs that very name to end, so only one of them wins. The clock
   decides only when to try.

`N.whole` exists so that a lost record is an error. Without it a restore would quietly take the backup before.

**What a test of random delays found.** It runs three backups, two prunes and a reader in virtual time, with calls that now and then take
a hundred times as long.

- At its first seed, the second create of a claim, which checks that the server obeys `If-None-Match`, succeeded: a prune had abandoned the
  backup in between. Thinking that through showed worse. A backup that had listed, and then stalled, could claim the number of one that had
  ended meanwhile, and on failing delete that one's objects. A claim now holds only if no backup from its number on has ended.
- At seed 66, a claim was replaced between a prune's list and its read.
- Only beyond the first few hundred seeds: a backup that was overtaken and pruned as it ended wrote `N.whole` afterwards, which looked like
  a lost record. We had seen that race, and taken it for harmless. With these mended, 6,000 seeds pass.

**Nothing is pruned by default.** With a default of 14, one backup by hand would delete most of a store that its cron job keeps at 100.

**One cluster for each store.** Counting for each cluster would keep a dead cluster's backups for ever, and "the newest" could be a
stranger's. So a store passes only to a cluster that was restored from it. An empty cluster that was founded by mistake after a disaster
cannot push the real backups out.

## Measured

One node with four partitions, SeaweedFS 4.18 and the command shared four cores of a busy machine, over loopback, with `--rate` out of
the way. The data was random, in streams and keys. Each figure is from one run, and stolen time was not recorded.

| | 5 MiB | 1 GiB | the command's CPU and peak memory at 1 GiB | 1 GiB in a folder |
|---|---|---|---|---|
| first backup | 0.46 s | 5.7 s | 6.0 s, 378 MiB | 3.8 s, with 8.2 s of CPU |
| second, which the server copies | 0.21 s | 2.4 s | 0.5 s, 43 MiB | 1.6 s, with 4.1 s |
| third, with a prune at 1 GiB | 0.18 s | 0.33 s | 0.4 s, 44 MiB | |
| after 20 MiB more, with a prune | | 0.50 s | 0.5 s, 113 MiB | |
| verify | 0.08 s | 1.4 s | 2.0 s, 167 MiB | 0.33 s |
| restore to one node | 1.4 s | 4.7 s | 3.8 s, 377 MiB | 3.5 s |

A prototype had measured 13 to 37 CPU-seconds a GiB for each repeat into a folder, which rereads everything.

On three nodes under 500 puts a second, 16 backups and 16 prunes were killed at random, and every listed backup verified after each.
A store that was frozen for 20 s cost those 20 s. One that stayed frozen failed the backup after 71 s, and the nodes had dropped their
copies by then. The load's audit passed, and a restore after four interrupted tries gave the same records.

A SeaweedFS that had really run out of volumes failed the backup after 61 s, and a prune then freed 323 MiB.

SeaweedFS makes conditional writes wait until about 15 s after its start, and each loser of a race for about a second. No other server was
tried, nor a distant one. A file's pieces go one after another, eight files at a time, so a long round trip will cost speed.
