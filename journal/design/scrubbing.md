# Scrubbing

Every block on disk has a checksum, but it was checked only when something read the block. Rows that nobody reads, and log entries that every follower
already has, could rot on two replicas in turn, and the group would learn of it when it was too late. The check from outside knew this: its `corrupt`
fault had been weakened (`71da14f`) to wipe the damaged disk afterwards. It now waits for the node to mend itself.

## What is read, and how

The log and the store each list their *parts*: the spans of the log, the way from its manifest to its last write, the store's tables and blob files, and
its manifest. A goroutine beside the replica's loop checks them one by one, so the deterministic core has no clock or pace for it.

- **Nothing is held on to.** A checkpoint would give a fixed set of files, but it keeps compacted ones for as long as a scrub takes, which is hours for a large
  replica, and the log has none. So a part may vanish or be reused while it is read. A failure counts only if it repeats, and the loop says afterwards that the part is still needed.
- **The files are read, not the rows.** A scan of the rows goes through Pebble's cache, and never looks at a filter or at a block whose rows have all been replaced.
  Pebble can check a table, but not a blob file, so we decode that one's index ourselves.
- **Direct I/O.** The page cache would answer with the good copy that it still has. Dropping its pages first would take them from requests too.
- **One pace for the node**, 8 MiB a second, however many replicas it has. Between scrubs a replica has one timer, and sends nothing.
- **A scrub follows each opening**, since the files may have changed meanwhile. A node that restarts more often than a scrub takes never ends one.
  So each begins at a random part, and `keelson_scrub_age_seconds` [outlasts restarts](../bugs/lead23-scrubs-and-restarts.md).

## When a damaged replica is given up

The repair was there already: set the folder aside, and join as a new member. To do that at once, as a read that meets damage must, would make the scrub
a danger. Two replicas with one bad block each serve well, and two that are set aside leave no majority. So a replica that finds damage goes on serving until three things hold.

1. All other replicas of its group take part, and are up to date.
2. The leader is another replica, which has passed a scrub that began after the damage was found. The new copy comes from the leader, and a leader that meets damage in
   its own snapshot stops. Yesterday's scrub does not rule that out, so the damaged replica asks its peers for a new one.
3. No other replica is about to be rebuilt. Each says so in its status before it looks at the others for the last time, so of two that try together at least one sees the other.
   Letting the lowest id go first is not enough: a higher one may have looked just before the lower one found its damage.

The controller could have decided this, but it would need a way to remember and withdraw its permission, and the directory's own replicas rot too.

None of this holds back a replica that meets the damage in a request, a compaction or a snapshot, since it cannot go on. Two that do so together still
leave their group waiting, with both folders kept. The scrub makes that less likely by finding the damage first.

The alternatives above were reasoned about, and not built.

## What it costs

`sprint.json` at 3,200 bookings a second, with three nodes, one partition and two workers on one 8-core machine. Runs without a scrub alternated with runs
with `--scrub-every 1s`, in which each node scrubs almost without a pause.

| | p99 to reserve, ms | the nodes' CPU for a step, ms |
|---|---|---|
| no scrub | 55.8, 63.2, 57.6 | 0.117, 0.119, 0.114 |
| scrubbing all the time | 57.1, 49.9, 68.6 | 0.122, 0.121, 0.121 |

So a scrub takes about 4% more of the nodes' CPU while it runs, and the p99 shows nothing beyond the spread of the runs, which is wide. These replicas were
small. A large one was not measured, nor was a cluster of many nodes.
