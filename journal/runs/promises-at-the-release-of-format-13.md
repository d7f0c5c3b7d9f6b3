# The promises, at the release of format 13

A model that wrote none of the code recorded what clients and workers sent and got while nodes failed under load, and held the record to the promises. It used
[the outside recorder](promises-with-rows-and-shelf.md), with [this patch](recorder-format-13.patch). The machine was crowded, so nothing here is a time.

**No write was lost, and no answer was wrong.** Twenty final rounds ran at `da0166ae`, after the last change of the product. Nineteen held, and one has a false alarm.
The earlier rounds found one bug: a failed read could end a whole node. `42985234` mended it.

## The promises

They are B1 to B18 and D1 to D185 of [the list](../../verify/promises.md), and these, which come from the changelog and the manual at `0e9c1ae0`.
Each holds while nodes and workers fail, and while partitions move and split.

| id | promise | judged |
|---|---|---|
| N1 | A checkpoint applies only while its attempt is the current one: never after a later attempt has begun, the call is recorded, or a pause or a terminate has returned. That goes for a token in another program too. | 359,499 |
| N2 | A run that sleeps on the shelf is found, gets a signal that comes in time, and keeps every promise of a run. | 35,471, and the older rules |
| N3 | The filter of ids never takes an old run id or idempotency key for a new one, also just after a restart. | 20,542, and the keys under D6 |
| N4 | A follower that takes its leader's rows has the rows of one that executes, and keeps the promises about reads. | 908, and the older rules |
| N5 | A deletion takes just the ended and replaced runs that match, counts them, and frees their ids, with new keys. None comes back, nor from a later backup. | 27,918 |
| N6 | An erasure hides just the records below its offset, at once and for good. A read of one says `erased`, a group passes over them, and offsets go on. | 386,417 |
| N7 | A schedule starts one run for each time and none early, by its zone's clocks, also when it is set again. `OnlyLatest` skips only times that a later one has followed. | 8,930 |
| N8 | Each watch gets just its own changes, once and in order. Once the faults are over, parked watches and consumers are served within 5 s. | 35,638 |
| N9 | An archive restores one instant, with nothing that was sent after it. Once all is well, its newest is at most 30 s old. | 7,679 |
| N10 | A backup in a bucket restores one instant, through failed backups, prunes and a frozen store. | 14,548 |
| N11 | A terminated run that may owe a compensation is marked, and listed once under its uid. One that was going forward is not. | 79,759 |
| N12 | A cluster of `c0b31c01` upgrades one node at a time, under load and with runs asleep, and that release's SDK goes on working. | all rules, in three rounds |
| N13 | A cancel ends a cancelable call within about a second. | only that the run ends |
| N14 | A time that a zone's clocks skip or repeat runs once. A deletion or an erasure frees a full disk, and `backup rewrite` removes the bytes. | no |
| N15 | A damaged or missing object never gives a wrong restore, and a second shipper is refused. | no |
| N16 | A leader that is short of CPU paces signals and finishes runs first. A frozen leader is given up after 0.37 s. | only that nothing is lost |
| N17 | The rules under the changelog's *What breaks*, `Rest`, `required`, `consume --exec`, bulk actions by uid, and the console's and metrics' new parts. | no |

The counts are judgements in the final rounds, of which one request can have several.

**Of the older promises, 102 of 200 were judged.** One judgement often counts for several of them:

B1 123,485; B2 576,918; B3 123,485; B4 232,483; B5 135,048; B6 1,058,096; B7 472,456; B8 1,179,727; B9 146,396; B10 166,596; B11 123,485; B12 123,488; B13 219,336;
B14 660,857; B15 21,681; B16 123,485; B18 40; D1 473,639; D2 238,550; D3 490,136; D5 12,428; D6 133,017; D7 3,523; D9 123,488; D10 23; D12 96,793; D13 265,734;
D14 162,522; D17 2,992; D18 219,336; D19 135,048; D20 49,771; D21 24,967; D22 11,561; D23 253,314; D24 192,993; D26 262,023; D27 91,577; D28 323,569; D29 6,846;
D30 2,753; D31 142,578; D32 114,317; D33 144; D34 64,290; D35 7,628; D36 53,032; D37 7,628; D38 7,628; D39 56,782; D40 2,886; D42 64,469; D45 73,515; D47 82,410;
D48 81,847; D49 636,032; D50 745,558; D51 84,641; D52 153,887; D53 281,703; D54 73,198; D55 38,096; D56 174,629; D57 210,509; D58 383,497; D59 24,637; D60 82,410;
D61 682,971; D64 324,304; D65 20; D66 184,607; D67 88,326; D70 10,215; D71 88,326; D72 46,295; D73 237; D74 15,587; D75 11,607; D76 34,869; D77 23,443; D78 5,875; D80 20;
D81 123,485; D82 20; D84 20; D86 20; D87 20; D92 2,344; D95 18,066; D100 151,104; D102 164,025; D116 9,249; D118 12,428; D121 2,676; D122 7,076; D123 11,506; D124 364;
D125 49; D128 227; D145 502,628; D148 73,334; D150 75,644.

Some more have no count, though every rule ran under their conditions: D94, D99, D111, D117, D141, D142, D147, D149, D151, D152, D158, D164, D169 and D170.

**The rest were not judged.** They are B17, D4, D8, D11, D15, D16, D25, D41, D43, D44, D46, D62, D63, D68, D69, D79, D83, D85, D88 to D91, D93, D96 to D98, D101, D103 to D110,
D112 to D115, D119, D120, D126, D127, D129 to D140, D143, D144, D146, D153 to D157, D159 to D163, D165, D168, D171 to D179 and D181 to D185. So the record says nothing of wrong clocks,
vouches, security, limits on requests, forks, selects, updates, races or searches. N5 to N8 went only through Go, and began after a round's recoveries, as did the sleepers and checkpoints.

## The final rounds

Each has fresh seeds, the new promises' client, and 60 s of faults, or 75 with an upgrade. None was repeated, and no rule changed after the first began. Each without a recovery ends with a restore.
"Shelf" is the lab's node, which flushes often and has tiny caches; the others ran the released program. "Mixed" draws `--follower-rows` anew at each start of a node.

| seed | followers' rows | also | faults | requests that succeeded | sleepers seen on the shelf | stretches taken | verdict |
|---|---|---|---|---|---|---|---|
| 2001 | always | shelf, power cuts | 23 | 18,195 | 1,500 of 1,500 | 904 | held |
| 2002 | mixed | power cuts, archive, TypeScript | 22 | 21,524 | 1,500 of 1,500 | 368 | held |
| 2003 | mixed | shelf, power cuts, Python | 18 | 25,623 | 1,500 of 1,500 | 397 | held |
| 2004 | mixed | upgrade, with the old SDK for one worker and one client, power cuts | 30 | 26,813 | 35 of 1,500 | 307 | held |
| 2005 | always | shelf, two recoveries | 21 | 19,434 | 1,500 of 1,500 | 1,228 | held |
| 2006 | auto | bucket | 15 | 44,771 | 1,433 of 1,500 | 492 | held |
| 2007 | always | shelf, upgrade, TypeScript | 34 | 20,450 | 208 of 1,500 | 1,266 | held |
| 2008 | mixed | two recoveries, power cuts, TypeScript | 22 | 30,061 | 1,454 of 1,500 | 1,221 | held |
| 2009 | mixed | shelf, splits and moves in haste | 24 | 14,302 | 1,500 of 1,500 | 87 | held |
| 2010 | mixed | power cuts, cold tables, long runs, no observer | 26 | 34,196 | 6,000 of 6,000 | 604 | held |
| 2011 | always | archive, Python, TLS | 32 | 23,390 | 1,500 of 1,500 | 2,853 | held |
| 2012 | mixed | shelf, faults of 18 s with service demanded | 8 | 26,600 | 1,500 of 1,500 | 825 | held |
| 2013 | mixed | shelf, 512 open files and moments with none, TLS | 40 | 19,855 | 1,500 of 1,500 | 781 | held |
| 2014 | mixed | shelf, upgrade, Python, TLS | 38 | 30,048 | 401 of 1,500 | 107 | held |
| 2015 | always | shelf, 16 partitions, damaged segments and old folders, TLS | 8 | 97,591 | 1,500 of 1,500 | 5,335 | held |
| 2016 | always | shelf, five replicas, old copies, a codec | 30 | 35,239 | 1,500 of 1,500 | 3,261 | held |
| 2017 | mixed | shelf, the heaviest load, on one partition at first | 35 | 39,192 | 8,000 of 8,000 | 1,867 | one complaint, of D32 |
| 2018 | mixed | shelf, power cuts, on full disks too | 32 | 21,586 | 1,500 of 1,500 | 395 | held |
| 2019 | auto |  | 31 | 54,551 | 1,456 of 1,500 | 2,642 | held |
| 2020 | mixed | shelf, all disks nearly full, TypeScript | 25 | 23,728 | 1,500 of 1,500 | 188 | held |

Together they have 514 faults, 627,149 requests that succeeded and 88,326 runs. Among the faults are 15 power cuts of one node and 21 of all, which drop what ext4 has not synced,
4 recoveries, 38 splits, and 41 disks that were wiped or put back. The shipper was killed only once, and the store frozen twice. 14,175 checkpoints were fenced.

- **The sleepers were on the shelf.** They sleep for 30 to 55 s, and the recorder found 36,987 of their 41,000 ids in the shelf's files before they woke. The nodes counted 840,880 runs
  found in files (`store_lookups_total`) and 963,350 reads for those. The largest catalog had 256 kB, and the smallest budgets about 2 kB. In an upgrade most fall asleep before the raise, and stay in Pebble.
- **Followers took rows** in every round, 25,128 stretches in all. No node counted a mismatch, and at each round's end the replicas' sums of their rows were equal.

**The complaint of 2017.** The rule for D32 takes two repeats of a stream within a second for two owners. One member read offsets 579 to 689 within 16 ms, and 0.8 s later another began
at 579. The first read no more of that stream, so they never overlapped. Its lease of 3 s must have run out while one node of three was frozen and another killed: it began its other
stream anew too, as did a third member's. The promise allows that. The rule is left as it is.

## The earlier rounds

Seeds 1001 to 1040 ran on commits from `0e9c1ae0` to `7f668f72`, with the same kinds of faults, while the recorder was being changed. All held but these.

| seed | complaint | cause |
|---|---|---|
| 1001 | D51, D116 | The recorder of format 12, unchanged. See below. |
| 1002, 1003 | N6 | The new rule took an empty list for records. Both records hold without that slip. |
| 1004 | D100 | An old rule was wrong. See below. |
| 1006 | N6, 1,177 times | The new client read without an epoch after a recovery, and was rightly refused. |
| 1010 | no verdict | The S3 server's namespace kept a disk mounted through its power cut. |
| 1020, at `7f054e02` | B18, N5 | With 200 open files for ten replicas, tiny caches and starved cores, single entries read for 12 to 20 s, and two partitions had no leader for long. We believe that each read opened its files anew. Round 1026 held with 512. |
| 1020, again for a profile | B12 | The stall did not come back, but a node died: **the bug below**. |
| 1024, at `0e9c1ae0` | B12, B18 | The same load, before stores bounded their descriptors. Replicas ran out of files, and that bug ended nodes 11 times. |
| 1029 | B12 | The new fault that withholds files hit a node's loader, before the program began. |
| 1031 | 35 rules | A control, which puts every disk back. Its first try ended when two such faults met in the recorder. |
| 1034 | B12 | A shipper that followed a killed one ended with "another shipper is writing". The dead one's first mark had probably reached the store late. That is not proven. The next shipper went on, and the restore was right. |
| 1035 | D49, 33 times | Go and Python workers shared a workflow. They draw other numbers from a seed, as the SDKs' pages say, and the recorder's two print a refusal differently. No other value differs. |
| 1040 | B18, D92 | The lab gave two followers 1/4,000 and 1/40,000 of the caches, and their leader all. On starved cores they fell up to 1,300 entries behind, so `cluster wait` rightly failed while the load went on. And 7 of 565 requests or first steps took 2.9 s or more in an 18 s fault, under four times the load that this mode is meant for. A second run, alone on its cores, held. It draws other caches, so it proves no cause. |

**[The bug](../bugs/a-bad-read-after-a-reboot.md).** After a reboot, peers ask each replica what it has heard. `Partition.HeardAfter` scanned the inbox without catching a failed read, so one ended the node, and not only
that replica. One flipped bit in the inbox's rows and a reboot of all forced it on the released program: in one try of two, since the scrub may come first, and in one of one at `c0b31c01`. Nothing died
without the damage, or with the fix. The fault `no-files` was then added to look for more such places, and found none in five rounds.

A small one is left: a node whose lock file gives an I/O error says that another process uses its folder, and names the error only in brackets.

## The rules that were replaced

The recorder of format 12 raises false alarms here, as round 1001 showed again. [The patch](recorder-format-13.patch) has all changes. The first three rules were written anew
from the manual, and agree with [the earlier readers'](promises-after-the-last-change.md#a-second-readers-verdicts). [A second reader](#a-second-readers-verdicts) has read all four, and the new rules.

| it demanded | it now demands |
|---|---|
| A version that ends in a number | The same, or with "(unreleased)". It judges nothing. |
| D51: only a run that has dropped compensations is listed | A terminated run may be listed once, under its uid and after the raise, if its history fits [the guide's table](../../docs/guides/stopping.md#compensations-that-are-owed). It must be if it had begun to undo, or a cancel had stopped a step, and a compensation is left. Each mark must agree with its letter. |
| D116: no row of a scope once all work has ended | Each such row must lead to a lost call, or to the notice that one is over. A call's row lasts 20 s, plus a second for log time, and is gone 2 s later. The rows are then counted again, by the old rule. |
| D100: each line of a restored ledger is at the same offset in the old cluster | The same for each line that the backup has. A line that the new cluster has written before any worker runs must follow those, and be a step whose code had begun before the backup ended. It may apply only once, as before. |

The fourth comes from round 1004. A run's home had accepted a step for another partition just before the backup's instant, and the restored cluster delivered it, 94 s later
by the line's own time. In the old cluster another line had come first.

`forge` tells 31 more lies, for the replaced rules and the new ones. All 64 were caught in the record of 1019, and all 62 that apply in that of 1002.
In 1003 and 1004 a few could not be told or changed nothing, since those records had no such case. The load now terminates more runs amid their compensations.

## A second reader's verdicts

A reader who wrote none of the patch held it to the promises. It ran no round, and had the rounds' logs but not their records.

| rule | verdict |
|---|---|
| The version | As strict. It judges nothing. |
| D116 | As strict. The manual gives a lost call 20 s, and the second count is the old rule. |
| D100 | The old rule was wrong. The new one still wants each acknowledged write among the backup's own lines, and each step once. It is a little loose: a late step need only have begun, and not have been accepted by its home. Nor must the backup have what came before that step. |
| D51, N11 | The old rule was wrong, and the new one can fail both ways. It is looser than the guide. A run that was undoing may have either reason. A run that was terminated at a failed step or after a lost race need not be listed. A cart that was sent a cancel and a terminate may be listed `in_doubt`, with no check of count, uid or mark. |
| N1 to N3, N6 to N8, N10 | They can fail, and no hole was found. |
| N4 | It can fail. But sums are compared only among replicas that answer at one index, and a round with no such pair passes. |
| N5 | It can fail. A first deletion may refuse any ended run, and only the second, 23 s later, must take it. |
| N9 | It can fail. But a restore that took an older mark than the last before `--at` would pass. The 30 s rest on the word of `archive status`. |

Rounds with TLS now give their token all namespaces, so they no longer try one that has only one.

**Seed 2017 is probably a false alarm, but that is not proven.** The rule is unsound: D32 allows two repeats within a second, and the complaint shows no overlap.
A member checks its lease before each record, and the group never counts that lease as shorter. So the repeat is right if the first member's last sync was sent 2.2 to 3 s before it read,
and no later one applied. The faults make that likely. But the recorder notes no syncs or lapses, so a stream that was taken away early would look the same.
A rule as strict would record each member's lease, and forbid a repeat within it.
