# The promises, before the fixes of format 14

A model that wrote none of the code recorded what clients sent and got at `f3fb8e5f` while nodes failed under load: 19 rounds, 771 faults, 599,662 requests that succeeded, and 75 restored backups and instants. Two finds: TA2 (lost updates) and TA1 (a mark's time).
[This patch](recorder-format-14.patch) applies with `patch -p1` to the outside recorder. `forge` caught all 55 lies in the record of seed 107; eight of them are new or rewritten.

## Changed rules

| rule | it demanded | it now demands |
|---|---|---|
| D100, a step on its way | That the step's code had begun | Also that its restored run's history has it, if that run is unfinished. It counts as a write of the backup, so all that was acknowledged before its code began must be there. |
| D100, one instant | That of the ledgers | That of the ledgers, keyed appends and keys together: all that is there was sent before anything that is lacking was known. Each step with effects in a restored, unfinished history has its line. Nothing sent after the backup's end is there. |
| N9, D323 | Every write from 2 s before the mark's time | Every write from 2 ms before it. TA1 breaks this, though no round met it. (`--steady` and `--fresh` keep their 2 s.) |
| N9, D325 | Any mark up to `--at`, on the word of `archive status` | The last such mark, unless a gap was warned of. The marks are read from the bucket with `curl`, and the status must agree with them. Several instants are restored, some asked for 1 ms before a mark. |
| D32 | No two repeats within a second, which was unsound | (1) A second group speaks `SyncGroup` over HTTP, so each lease is recorded: no stream has two members within their leases, and nobody is sent back behind a saved position. (2) In the Go SDK, a handler's context is a tenure: tenures do not overlap, and a repeat is wrong if its former owner read another stream right through it, or if there was no fault. |
| D58 (a false alarm, seed 105) | No termination passes through a completed child | It may, if that child may have been canceled first (`hasCompleted`, D121). |
| D30 (a false alarm, seed 117) | The same under wrong clocks | There a read may begin early, as the promise says. |
| New: D277, D278, D282 | | `--parts`: Go code of three ages edits the same keys. No older write changes a field or a state that it does not know, and no refusal rests on a value that the key cannot have had. |
| New: D215 | | `--memory`: a node's anonymous memory stays within 125%. That bound is mine. |
| New: D329 | | `--archive --recover`: the chosen instants restore, and the newest is the last state. |

Still loose: the SDK's own syncs are not recorded, so a Go member with one stream may repeat after any fault. The groups of TypeScript and Python workers now get only D31 and D33, having lost the unsound rule.

A second reader confirmed D100's rules as sound, and those for D32, N9, D58 and D30 as sound but slightly loose.

## Rounds

| seeds | what | verdict |
|---|---|---|
| 101, 108, 120 | From format 12, with an archive across the raise; old disks, power cuts, segments, sleepers, 512 MiB | held (101 had an overflow in my new rule) |
| 103, 111, 116 | From format 9, likewise; TypeScript; the runs of an instant of format 9 finished in format 13 | held |
| 109 | From format 9, with this release's Python workers, and a shipper beside old builds | **TA2** |
| 112, 114 | From 12 with this Python SDK; from 9 with its own | held |
| 105, 110, 118 | Backups in a bucket: from 9; from 12 with lone replicas; five replicas and a codec | held, but for D58's false alarm. 110 was rightly refused its raise (D381), and restored nothing. |
| 106, 107, 115, 117, 119 | Archives with vouches, prunes, 62 quick faults, two recoveries, wrong clocks | held, but for D30's false alarm |
| 104, 113 | The mixed load, from format 12 | Complaints. Those that I read are from before the raise, and are what format 12 does. I did not read all. |

Beside those, nine loads of values, records, jobs, inputs, histories and watches of 0.5 to 1 MB, on 8 or 24 partitions, three of them with a freeze, a wipe or a kill. Nodes of 512 MiB peaked at 445.

## Promises

**Judged** (150 of 410, and some of N). A rule names each of these, which often tests only a part of it: B1–16, B18, D1–10, D12–67, D70–82, D84, D86–87, D91, D95, D99–100, D102, D114, D116, D118, D121–125, D128, D135–136, D145, D148, D150, D154, D160–163, D173, D181–183, D186–187, D189, D195, D200, D215, D233, D235, D242, D252–257, D277–278, D282, D312, D323, D325, D329, D346, N1–11.

**Met by the rounds, though no rule bears their names:** D142, D143, D214, D313, D324, D327, D330, D332, D379, D381, and D382 for the new SDKs with old nodes.

**Named by no rule that ran:** B17, B19–20, D11, D68–69, D83, D85, D88–90, D92–94, D96–98, D101, D103–113, D115, D117, D119–120, D126–127, D129–134, D137–144, D146–147, D149, D151–153, D155–159, D164–172, D174–180, D184–185, D188, D190–194, D196–199, D201–214, D216–232, D234, D236–241, D243–251, D258–276, D279–281, D283–311, D313–322, D324, D326–328, D330–345, D347–390.

**Not tried:** format 5, whose release could not be built there; old Go and TypeScript SDKs; values read in part by TypeScript and Python, or in a run's input; restarts or damage of the S3 server; a container's limit; memory at scale.

## After the first fixes

Another model ran five rounds at `474dfe74`, with 168 faults and about 490,000 requests: kills, pauses, cuts, five replicas, and two upgrades from `f3fb8e5f`. All held,
once D51's rule allowed a terminated run to be listed before the raise, as format 13 does. Later changes have had no such record.
