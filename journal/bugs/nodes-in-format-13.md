# What an independent test of nodes found in format 13

It ran real processes. No acknowledged write was lost, and no answer was wrong.

## HT1: more calls on an HTTP/2 connection than the node has memory for

[Raising the limit](PB3-settings-that-operators-meet.md) from 250 calls to 10,000 broke clients that had left the queueing to their channel.
Each call holds 16 KiB from its arrival, so 10,000 overfill the lobby's pool, none can reserve its body, and the connection is evicted.
These are the puts that succeeded, of a burst on one connection, in one run each:

| burst | the node's memory | limit 250 | limit 10,000 | limit by memory |
|---|---|---|---|---|
| 20,000 small | 512 MiB, 1 GiB | all | 0 | all |
| 20,000 small | 4 GiB | all | 3,968 | all |
| 6,000 of 3 KB | 4 GiB | all | not run | all |
| 6,000 of 12 KB | 4 GiB | all | not run | 4,612 |
| 4,000 of 45 KB | 4 GiB | all | not run | 0 |
| 1,000 of 225 KB | 4 GiB | 0 | not run | 0 |

With the limit of 10,000, a connection also lost all of 9,900 waits, or of 2,000 at 512 MiB.

**Fix.** The limit is what one connection can reserve, at 32 KiB a call: about 3,000 for each 4 GiB, and from 250 to 10,000.
`TestAsManyCallsAsAConnectionMayCarryHaveTheMemoryForTheirBodies` fails without it.

**Still open, with the check HT1.** A burst of larger bodies fails, where a limit of 250 spared those of up to about 100 KB. By reading, bodies that wait
for memory fill the connection's window, so those that have memory never get their bytes. The calls fail as `overloaded`, or lose their connection.
The SDKs have links of their own. A limit cannot tell waits from bodies. Reading the waiting bodies ahead was not tried: it needs an account
outside the pool, and bodies of unknown length could still fill the pool with their first parts.
Waits can still cost their connection too, since a pop takes 8 KiB more for each partition that it asks. With two partitions, 3,070 waiting reads
of a stream were carried, and 2,000 pops before the fix, but not 3,070 pops.

## What held

- Three rounds of 60 random drains, splits, resizes, kills and pauses on four nodes under load, none awaited, ended on one node with all 46,000 puts.
- Three rounds of the recorder with one replica allowed. It objected only to the compensations that a terminate lists as owed, which it did not know yet.
- Spread lone replicas went back and forth between this build and `c0b31c01`, with kills under load. The raise was refused until a drain had ended.
- A rotted last write was noticed in 10 of 10 trials. `c0b31c01` forgot it silently in 9.
- Restores onto one, two and three nodes, a recovery, a drain whose target froze, an empty node at the only holder's address, and readiness on a full disk.

## Leads, only read unless said

- A voter stops sealing once its newest table has other voters, though it may commit alone until that entry is applied.
- A panic writes straight to standard error. With a full pipe the process may hang in place of ending, and lines that were queued are lost.
- With `AlwaysAllow`, a node that is unready for one stopped replica can be evicted while another is down, though it votes in other groups.
- A two-node folder of `keelson dev` that has lost `cluster.json` is refused as a new cluster (run). One that is stopped just after its founding may lack that file.
- A quarantine was only planted as a file, and not brought about by kills. A lone replica that is being moved has two hosts, and so waits five minutes.
