# An entry that kills its replicas

Four requests within the documented limits made an entry exhaust memory or stack. A committed entry is applied again at each start, so each of them killed
three nodes for good, and every other partition on those nodes. A budget for each entry ends those four. This page is about the fifth, which nobody has found yet.

`guarded` already turns a panic into an error for one command. But Go cannot recover from a stack overflow, and the kernel's out-of-memory killer gives no notice.

## Finding out where it died

| option | why not |
|---|---|
| Write a file before each entry | A system call on every commit, which can wait for the disk. |
| Write it only while replaying after a start | The first death is not seen, so it takes three. And each kill during a replay looks like a first. |
| Map a file in the data folder | A store to a page that is being written back can wait for the disk, and on a full disk it is a SIGBUS. |
| **Two words in the witness's page of shared memory** | It is lost at a reboot, so the quarantine itself is then written to a file. |

None but the last was built. It costs two stores for each command. Only after a first death does the replica also write down, in words, what each item of that one entry is.

One death proves nothing, since a busy replica is often within an entry when its process is killed for another reason. The count starts again as soon as the
entry has been applied once.

## Making all replicas agree to refuse it

Refusing changes what a committed entry means, while the group cannot commit anything. We weighed three ways, on paper.

- **A new entry in the log that amends the old one.** Quarantined replicas would have to stay in Raft without applying, elect a leader that cannot lead,
  and look ahead in their logs at each replay. That is a new state for the most delicate code that we have, for the rarest event.
- **A recovery from one survivor**, which alone refuses the command. The fence exists already. But for as long as two snapshots take, writes would be
  acknowledged by one disk, and every worker's lease would be void, all to undo one command.
- **The layout names the item.** It is already the one place where an operator's decisions are ordered, it reaches nodes that were down, and each node saves
  its own partitions' part at once. We chose this.

The layout is changed twice. The usual case has two quarantined replicas and a third that is open, because it never heard that the entry was committed. If the two
were reopened by the same change that names the item, they could commit the entry at the third before gossip had brought it the news.

## Why nothing acknowledged is lost

Every answer comes from a replica that has applied the entry, or a later one. So it is enough that no replica ever has. The applied index cannot show that, since
it falls back to the last flush at each restart: a leader may have applied the entry and answered, and die on it only at the next start, with less memory free. So the
shared page also keeps the highest index ever applied, which is written before any answer leaves. After a reboot that is unknown up to the end of the log as it stood, and the command
then asks for `--force`. A replica that is known to have applied the entry cannot be overruled at all.

The statuses must also stay true until the layout has changed. So too few replicas may be open to form a majority, none of those may know of a leader or of
the commit, and the change is a compare-and-swap on the layout under which they were asked.

## A replica that missed the order

A node that was down, or that comes back with an old folder, may apply the entry as it stands, if its build has the bug fixed. Its state then differs. Digests would find that
within seconds, and it could answer wrongly until then. So the views count what they have refused, and each entry carries the leader's count. A replica that meets a higher
count than its own treats its state as damaged, and is rebuilt. A replica with an old disk serves nothing until it has caught up, and so has passed such an entry first.
That did not stop such a replica from leading, so it is now [fenced](../bugs/R5-S1-silent-nodes-are-fenced.md) as well.

## What we got wrong

- **Readiness.** A node that restarts is not ready until all its replicas have caught up. With a quarantine, that took all three nodes out of a load balancer, and so the
  other partitions too. Readiness now leaves out a partition that a quarantine holds up.
- **A refused step came again.** Its error was for its worker to record, but the outage had cost that worker its lease, so the next one ran the step anew and killed the nodes
  once more. The test passed alone, and failed on a busy machine. The entry that refuses a step's effects now records the step as failed, and the test always changes workers.
- **Numbering items by kind.** Replicas that run out of memory little by little can die at different items. Refusing one can renumber
  those after it, so there is one count for the whole entry, and the command takes the earliest.
- **Two kills from outside can meet one entry.** We had thought that too unlikely to matter. But a start replays the same entries at the same pace, so kills that come at the same moment of each start
  are not independent. A chaos run (seed 7, on a starved machine) killed a node twice in 0.6 s, both times in an entry that it had applied before, and the sound replica stayed closed. Such an entry now needs six deaths, [also after a reboot](../bugs/W6-two-kills-after-a-reboot.md).
