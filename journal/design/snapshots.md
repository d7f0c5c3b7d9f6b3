# Flushes, truncation and snapshots

A partition's log grows by up to 150 GB a day, and its state can be larger than memory. The log must stay short, a
restart quick, and a follower that missed the truncation must catch up under load, once.

## Flushing and truncating

The store is flushed when about 32 MiB have changed, or after 10 to 20 s. Each replica draws both limits anew for
each flush; they all see the same writes, and would otherwise all flush at once. The applied index, the members
and the last stamp are one row in the same flush. If a flush is slow and 64 MiB more pile up, applying waits.

After a flush, the log is cut behind the flushed index, keeping 640 MiB: a minute at 10 MB/s. A leader keeps up to
4 GiB more for any member that it has heard from in the last 10 s, and four times the size of its snapshot on top
([field-tests.md](field-tests.md) says why). That one rule prevents snapshot loops. Fetching
counts as being heard from, so the log stays put during the transfer and the catching up after it. Without the
rule, `TestSlowSnapshotUnderLoadIsSentOnce` fails.

## Snapshots go beside Raft, and are pulled

The library's way is to push: it asks for a snapshot, pauses the follower until told how that went, and hands the
snapshot back on the other side as storage work, in no order with the entries being applied. We did not build that.
A replica with an empty disk has no Raft node to step a snapshot into, so it would have been a second mechanism.

Instead `Storage.Snapshot` never has one. The leader sees that a member needs entries that are gone, takes a
checkpoint in its next flush, and repeats an offer. The receiver pulls four files at a time, and up to 16 from a sender that is slow to answer, in chunks of 512 KiB with a CRC,
at most 100 MiB/s, and syncs each chunk so that the log's syncs never queue behind a mass of dirty pages. Pulling
gives flow control and retries with no position kept at the sender. Committed state is right whoever leads, so a
transfer also survives an election. If either end dies, the other gives up (the receiver after 4 s, the sender
after 10), and there is a new offer.

A transfer used to start again from its first byte. Now the files stay in `incoming/`, for 30 s if no offer comes.
An offer has a hash of each file, and the receiver keeps the copies that match. Pebble's files never change, so the
sender's next checkpoint shares all that it has not compacted since. That needs no record of progress, which a
crash could spoil, and works for an empty disk too, which is a new member after each restart. A different sender
has different files. A replica that stops for an error, such as a full disk, removes the folder at once.

The sender reads every row of the checkpoint before it offers it. A CRC made while reading a damaged file would
only prove that the damage arrived intact. The checkpoint's files are links to the live ones, so if this read
fails, the sender is the one that gets rebuilt.

## Installing is a restart

The receiver stops Raft, lets its writes finish, and renames the finished folder to `state-N`. The highest N is
the state. Then it runs the same code as at any start: if the log lacks the state's last entry, the log is reset
to follow it. So there is no recovery code for a crash in the middle. `TestCrashAtEveryStepOfAnInstall` crashes
the receiver before each sync, rename and removal, by kill and by power cut: 36 points for a follower and 64 for
a new member. None costs the disk.

A new member gets its folder, id included, in one rename after the whole snapshot is there. Until then it has
promised nothing, and a restart just asks again.

## Measured

With one chunk at a time: three replicas in one process on real files, with 500 MB of incompressible state and 10 MB/s of new entries, on a
very busy machine. One was given an empty folder. In two runs it was a serving voter again after 5.9 s. Meanwhile
commits took 0.9 ms at the median and 12 to 14 ms at p99, and there was no election.

[recovery.md](recovery.md) has the figures under Tidewell's load, with up to 3.5 GB.

Four chunks in flight were [too few for a saturated leader](../bugs/bugs.md#a-saturated-leader-rebuilt-its-replicas-too-slowly), so a receiver that is kept waiting now asks for up to 16. The simulation's one finding here is the first bug in `consensus.md`.
