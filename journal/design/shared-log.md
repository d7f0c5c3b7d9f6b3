# One log for a node

Each group synced its own log. With 100 partitions, three nodes made about 18,000 syncs a second for 4,000 bookings, and most slow entries waited for a disk.
The aim was about one sync for each beat, however many partitions a node has, with no promise about disks made weaker.

## Two designs

We weighed these on paper, and built only the second.

| | entries live only in the node's log | the node's log lies ahead of each group's own |
|---|---|---|
| bytes written | once, and again whenever a file is cleaned | small writes twice, large ones once |
| a group keeps up to 640 MiB for its followers | A quiet group has a few records in every file, and all must be copied again and again. | It keeps them in its own files, as before. |
| the index | a position for each small record | one span for 256 KiB, as before |
| a lagging follower | one read for each entry | long reads, as before |
| damage to the node's log | touches every group with old entries there | touches only busy groups, and only after a crash |
| the raise | needs a migration | changes no file |
| a folder that is set aside | has no log | is whole |

## How it works

The node's log is the same code and the same files as [a group's](log-files.md), so torn writes, recycling, failed syncs, the scrub and the survey are written once.
Each of its entries is a *note* with one Write of one group. It is read only when it is opened.

A group sends a Write there if that only appends, has at most 128 KiB, and another group has made one of the node's last 32 Writes. Its entries are then *unfiled*, and stay in memory.
Any other Write goes to the group's own files, and takes all that is unfiled along. So a group that is alone on its node writes as it always did.
A group also files when it has 0.5 to 1 MiB unfiled, when the node's log has grown by 24 to 48 MiB since its oldest note, after ten quiet seconds, and when it is closed.

Each Write to a group's own files may end with a *sequel*: "what follows may be in the node's log with this salt, after this note". Only then may the group share.
The first sequel comes after the flush at the raise, and that is the whole migration. It costs no sync of its own.

Each note names its group, the random number of the member's folder, and the number and checksum of the own Write that it follows. So no successor can take it for its own.
After a group has filed, the next write of the node's log carries an empty note for it, which ends the older ones.

The log drops its oldest file at 64 MiB. Whatever still counts in that file is written again from memory, in the same write. The node's log never touches a group's files,
and never waits for a group. A scrub mends damage in the same way: it carries everything to a new file.

| at a start | verdict |
|---|---|
| The group's last Write has no sequel, and no note is newer. | Its folder is whole, whatever has happened to the node's log. |
| It has one, and the node's log is damaged, missing or another. | damage: the group is rebuilt |
| A note follows a later Write than the group's last. | damage: the folder is old, or that Write has rotted and must not pass for a torn one |
| The sequel names a later note than the log's last. | damage: the node's log is old |
| The node's log is old, but not older than the sequel. | This is an old disk like any other, for the witness and the roll call. |

A failed write of the node's log stops the groups that had a part in it. The others file what they have from memory, and go on. It is used again only after a trial write.

One goroutine writes the node's log. It is kicked at the end of a round, and posts the results, so that no group's turn can hold it up.

## What it gains

These are three nodes and three workers on 32 cores of a crowded virtual machine, with `sprint.json` cut to 3 and 6 s. "Apart" is the same build with sharing turned off.
Each figure is one run, and every audit passed. Syncs are `fdatasync` calls of all three nodes. A star marks a run that lost 3 to 4% of the machine to its host, and was not repeated.

| partitions, bookings a second | syncs a second: apart; shared | nodes' CPU in µs a step | p50 and p99 to reserve, ms |
|---|---|---|---|
| 5, 4,000 | 4,950\*; 2,300 | 257; 216 | 11, 22; 13, 23 |
| 5, 16,000 | 2,900; 1,350 and 1,850 | 104; 104 and 98 | 42, 119; 62, 187 and 34, 188 |
| 100, 4,000 | 18,000; 2,200, 1,850 and 1,800\* | 627; 540, 581 and 557 | 100, 322; 22, 78 and 25, 59 and 25, 67 |
| 256, 100 | 3,900\*; 2,150\* | 9,200; 7,800 | 9, 37; 8, 21 |

So a node makes **600 to 750 syncs a second, whatever its partitions. That is two for each beat, and not one**, since its own leaders and each of its peers send at different moments.
To wait for all three would add up to a beat to every commit. With 100 partitions, writing the log is 4% of a node's CPU. The rest of the gap to 5 partitions is in the loops, whose entries are tiny.

**It has a price where partitions are few.** A write now waits for its round, and for a sync that another group has begun. On four crowded cores with 5 partitions, we made eight pairs of runs in turn.
The shared log took 8% less CPU on average. Its p99 was 1.3 to 3.9 times worse in the first four, and 1.2 to 1.9 times better in the next four. Run side by side with syncs that took milliseconds,
its p50 was 28 and 32 ms against 19. We blamed the filing Writes and the zeroing of segments, and timed each write: the slow ones were small, and came with neither.
The p99 at 16,000 bookings a second needs a quiet machine.

## What is left

- The empty note of a member that has gone is carried for ever. It has about 30 bytes.
- While a group's log is short, each filing fills a segment, and making the next takes four syncs. That was 3% of the nodes' CPU in the runs above, and falls as the segments double.
- Each group still keeps up to 640 MiB for its followers. There is no bound for a node.

## Wrong guesses

- We first judged a sequel against the end that the node's log had when it was opened. A Write whose sync fails can still be read later, with a newer sequel
  and no note, and would have been taken for damage. The log now remembers whom it has admitted.
- A log that was missing at the start and then came back was used without being read, so a group could have been opened without its notes. Reading the code found both.
- The trial of a rotten log flipped a bit in each segment's first record. With fewer Writes, that was one which nothing needed, and the scrub rightly passed. It now flips a bit of an entry.
