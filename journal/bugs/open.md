# Open bugs

Each line says what is still wrong. An id with a star is fixed in part, and [its own file](README.md) says what was done or tried.
*No fix is possible* means that two stories look alike to the system, and need different answers. That is an argument, not a proof.
[The verdicts](verdicts.md) also have the leads that are unsettled or concern only speed, and the documented limits that have no fix.

## With a check

`make open-checks` shows each of these on real processes. It needs root, and CI does not run it.

- DK3: Plain appends fill the smallest of three disks, and deleting the data does not bring that node back, though a drain works. [Two fixes were taken back](DK3-a-full-disk-never-followed-the-deletions.md)
- KN41\*: A starved TypeScript worker can lose leases, or finish no run
- KN42\*: One namespace can fill the disks until all writes are refused, or overload a partition. Quotas would be a feature
- KN32: A node of 512 MiB with 256 partitions [once took 578](KN32-many-partitions.md) under long, heavy writes
- KN32U: So does one that format 13 has founded with 512, which is now refused
- TNN2\*: [Thousands of watches gain slowly](TNN2-watches-fell-behind-after-a-break.md) after a break of minutes
- TE3\*, TN2, TJ6 and SD17 are in the known issues.
- UB2: [A node with a slowish link](UB2-a-node-at-4-mbit-held-up-the-archive.md) holds up the archive. Two fixes were taken back. UM3 and UO2 are in that file
- UH3: [Parents without room](UH3-parents-without-room-fill-their-workers.md) fill their workers for seconds
- UJ1, UJ2, UJ4 and UJ5: [remainders of runs after a loss](UJ1-UJ5-finds-in-the-rule-for-rivals.md). UJ5 answers wrongly
- UG5 and UI3: needless refusals of sets, [in Python](UG5-a-default-upset-the-pairing-of-a-set.md) and [in Go](UI3-a-lowered-go-set-is-no-repeat.md)
- UM1 and UM2: [remainders of a side that is set aside](UM1-UM2-remainders-of-kept-sides.md). UM1 can hide a wrong state
- UL2: [The SDKs disagree](UL2-the-sdks-disagree-on-a-nested-losers-refund.md) on a nested loser's failed refund
- UN2: [A store that closes before a rewrite](UN2-a-closing-store-can-panic-its-node.md) panics its node
- UP1 and UP2: [remainders of two losses in a row](UA1-UA2-unconfirmed-entries-escaped-the-doubt.md). UP1 answers wrongly
- UC4: [Copies of the TypeScript SDK from two releases](UC4-typescript-copies-of-two-releases.md) cannot share a client
- TOO3: [A copied archive shares its hold](TOO3-a-copied-archive-shares-its-hold.md) with the original
- TY16 [answers wrongly after a loss](TY16-a-repeat-over-http-passes-for-new.md), behind a proxy
- TY19: Among a hundred workers that panic, [a mended one takes minutes](KO27-a-mended-worker-was-turned-away.md) to free the blocked runs
- TP6: [stalls and refusals that repairs have brought](TO1-TO4-TP5-TP6-open-finds-in-repairs.md)
- TSX4: [A TypeScript schema that sorts](a-type-that-sorts-reordered-a-list.md) and also tidies or fills in cannot write back its own list
- UG6: [A set in a pydantic model](UG6-a-pydantic-set-makes-a-repeat-another-request.md) makes a repeat another request
- TG4, TL2, TL3, TL6 and TL9: [needless refusals of values](TL2-TL3-TL6-TL9-open-refusals-of-values.md)

## With a benchmark

These need 32 cores, and [have figures](../runs/behind-at-full-size.md#the-last-runs). Each passes its audit, so look at the report's last phase.

| the miss | `bin/tidewell bench` |
|---|---|
| A rebuild puts a cold cluster seconds behind: the p99 was 5.5 s, where format 13 had 0.13 | `workloads/cold-62k.json --nodes 3 --partitions 5 --clone-sleepers --drain 3m` |
| A hundred partitions that are behind did 48,000 to 60,000 steps a second, of the 81,000 that were asked | `workloads/crowd.json --nodes 3 --partitions 100 --drain 2m` |

## With a test that is expected to fail

`make open-bugs` shows these, and [the known issues](../../docs/known-issues.md) name the tests. A test shows only the first
sentence of its line.

- TY15\*: [Older work that comes only after the release](TY15-older-work-overtakes-a-keyed-start.md) can have won a keyed start's id in the lost history
- KN11\*: A lost history that had lengthened [the periods of keys](../design/keys-of-keyed-starts.md) gave other keys, and nothing shows that
- EV1\*: Once a disk has only its reserve, messages that would make room still wait behind data that was already on its way. One full partition's runs also come to fill a limit for all, which `make open-checks` shows
- Three remainders in stores: a full one cannot be adopted, marks outlast failing bases, and format 13's outages are not shown
- KN26\*: Under a full limit, a parent that waits for a signal of its held child hangs. No fix is possible, since a wait names no sender
- Three silent changes of values: [no fix is possible](three-values-that-look-alike.md) within the rule for writing back, except for new writes of a nil `*string`, at a cost in compatibility
- UG4: A type that sorts a list reorders it. [A fix was taken back](a-type-that-sorts-reordered-a-list.md)
- KN29: A transaction on a busy key can lose without end to plain puts and adds. A slow one can lose to any rival. Two fixes were taken back
- KN30: A crowd of swapping steps on one key takes minutes
- KN35: After a lopsided split, one entry steps over all of the other half's runs
- WU1\*: New watches that resume one after another each read their whole gap. [A reading serves only the prefixes that are known](../design/watches-share-their-reading.md), and no fix was tried
- PT5\*: A Python worker's calls are made again when it loses its node
- KN55\*: A branch's wait can lose its span
- OP14\*: Without a spare node, a follower with no room for a snapshot beside its state only votes
- PR3\*: Under a full limit, a parent's time-out on its child does not strike beside a call that a lost worker has left open
- TH4\*: Deletes of small scattered keys free nothing while their compaction does not fit, and then slow to a trickle
- TY3\*: Under a limit, a parent that must work before it stops or signals its child hangs with that child. The signal is new in format 13, as the price of PR4's fix
- Clients whose round of turns on a key takes over a second [lose their places](../runs/hard-traffic.md#open-a-round-of-turns-that-outlasts-a-visit). Steps from other partitions then outlast their visits, as in `c0b31c01`
- After a power cut of all nodes, a group can still [wait for a follower that has not applied a split or a move](a-power-cut-waits-for-the-slowest-follower.md#open-a-split-or-a-move-that-the-laggard-has-not-applied)

[Why the last ones to get a test were not mended](last-without-a-test.md).

- PT5\*: A Python worker can lose leases to a thousand calls that compute at one instant, and on 3.11 to threads that are older than it

## What left this list with format 13

Patching case by case had stopped working: 13 of the last 18 finds came from fixes. So the rules changed, and the guesses went.

| ids | what ended them |
|---|---|
| CB1 CY1 GO6 SD3 SX5 SX6 SY5 SY6 TY7 ZX2 CN7 | A value that was [read in part](../design/reading-in-part.md) is not written back. CN7's refusal is intended. |
| KN4 KN37 NX4 | [A pipe is no acknowledgment](../design/consume-into-a-pipe.md). |
| KN1 ZX1 KN9 | [Three rules for steps](../design/three-rules-for-steps.md). |
| CR1 NY1 DK1 KN6 | [One replica means one node](../design/one-replica-one-node.md). |
| LD4 PR8 | [A refusal binds its key](../design/refusals-and-keys.md), or says that it does not. |
| CB3 PT19 TY9 | Such a repeat is still refused, but is told that its first request was carried out. |
| PR4 TY5 CX4 | Plain fixes. CX4's block is now the rule. |
| KN21 SY4 WF2 | [The change, or the SDK, is refused](../design/format-13.md). |
| KN13 | A step of the upgrade: children from before format 9 finish first. |

These were not fixed. They became [assumptions](../../docs/guarantees.md#what-is-assumed), since no rule can end them and other systems have the same limits. Their
expected failures in Go were deleted, and are in the history at `c0b31c01`.

| ids | the assumption |
|---|---|
| OT4 KN18 | Most disks are not old copies. |
| KN24 KN53 | A majority of the clocks that answer agrees. |
| KN44 | A node that reaches no other knows of no revocation. |
| KN51 | A call that was cleared can act after a cancel. |
| KN11 UP4 | A restore forgets which calls were made. |
| KN39 | An undecided write waits for the partition that decides it. |
| KN7 | An attempt is a delivery, seen or not. |
| KN50 KN55 | Limits govern later work, and priorities one partition. |
| TS8 PT15 | The language runs `finally` and `except`. |
| KN16 | A missing field reads as zero unless it is required. The old field is never erased. |

Four limits of converted values were [stated rules](../design/reading-in-part.md#what-is-the-codes-own-write). [A plainer rule](../design/writing-back.md) has replaced them.
