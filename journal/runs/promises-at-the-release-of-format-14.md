# The last records against the promises of format 14

Each change of the product was followed by another record, by a model that wrote none of the code. [The one before these](promises-after-the-fixes-of-format-14.md) had 29 rounds.
The last is of the product as released. The recorder is not in this repository, and [the patch](recorder-format-14.patch) has its changes. Some of its rules still complain of documented behaviour, as each part says.

## At `280624d1` (format 14)

There are two finds. **UN1** is a remainder of UL1, and charges twice. **UN2** is a panic of a whole node, which loses nothing.
No round lost confirmed data but by its recoveries, and none showed a wrong answer.
The seven rounds that count had 215 faults and 313,837 requests that succeeded. No complaint was excused. The machine was crowded, so no speed means anything.

### Rounds

| seed | options | faults | requests that succeeded | verdict |
|---|---|---|---|---|
| 701 | `--ext4 --nodes 5 --partitions 16 --deep --fresh --sleepers 3000 --parts --python --rows mixed --haste 2 --pace 8 --for 90s --also corrupt-log,old-log,crowd-all` | 44 | 19,935 | **UN2**: a node panicked when its disk filled. All else held. |
| 702 | As 708. | | | Void. The recorder ran out of room as it copied a node's folder on that node's own disk. |
| 703 | As 707. | | | Void. Two builds of the TypeScript SDK ran at once, so its client could not load. |
| 704 | `--recover 5 --resend --python-workers --nodes 3 --partitions 8 --pace 12 --for 15s` | 12 | 19,501 | Held. |
| 705 | `--upgrade keelson13 --bucket --instants 2 --steady 1000 --ext4 --nodes 4 --partitions 6 --pace 10 --haste 2 --for 75s --also corrupt-segment,rot-segment` | 44 | 139,528 | Held. |
| 706 | `--ext4 --memory 512 --nodes 3 --partitions 16 --crowd 25000 --pad 1000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch` | 15 | 83,069 | Held. |
| 707 | `--archive --instants 4 --resend --typescript --ext4 --nodes 3 --partitions 8 --pace 6 --haste 2 --also vouch,vouch`, with `REC_TERMINATES=1` | 17 | 9,003 | D209, for four runs that were paused after a release. That fits the known issue UJ4. All else held. |
| 708 | `--mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --ext4 --nodes 3 --partitions 8 --haste 2 --pace 5 --for 90s` | 45 | 26,853 | Held. |
| 709 | As 708, with `--disk 2G`. | 38 | 15,948 | Held. |

`keelson13` is a build of the last release, `f3fb8e5f`.

In 707 a vouch and its release were followed by a split. All four runs came from a job with a run id that a step had pushed, as in the round that found UJ4.
Each charged under one key once it was resumed. The match rests on those signs, and the nodes' logs were not read for the skipped steps.

### The upgrade

The upgrade from `f3fb8e5f` passed all 74 checks of its three parts: the rolling upgrade, the crashes and the examples.

### UL1's fix

UL1's check holds, and so does its control. Five variants held on real processes, in one run each:

- A third loss.
- A second recovery in the vouch's place.
- The second loss between the two repeats.
- The second loss after both repeats.
- The rival first, and then a restart.

**UN1.** The run still charges twice if the heir's last confirmed entry is from before the period of keys began. By default, that is a partition with no entry since midnight UTC.
`InRecentTail` asks for `tail.FromMs >= lost.FromMs`. But a tail begins at the last confirmed entry, and the lost period is that of the last kept one. So the loss that set the period can be left out.
It showed in 3 runs of 3, with a retention of some minutes in the place of a day. It held in 2 of 2 with one put after the period had begun, and in one run with only one loss.

### UN2

A store's rewrite of a blob file waits for its node's one turn, and then opens an iterator in `blobFiles`. If the store has begun to close meanwhile, Pebble panics with "pebble: closed".
In round 701 a full disk stopped six replicas, and their node died of this half a second later. D90 promises that only the replica stops.
A check brings it about with SIGTERM, on a nearly full disk after deletes. The node panicked in 3 runs of 3, and all values were right after its next start. In 2 of 2 it ended cleanly once the rewrites were over.
The rewrites came with `010ad578`, so the last release does not have this bug.

### The changes to the fuzzer

They leave its tests as strict as the stated design allows, with one small slack.

`audit_test.go` now lets rows of `repeated-starts` stay, but only empty ones, only after a loss, and only for the year that the design gives them. It then demands that all are gone.
Two of the ten usual seeds come to that case. `generate.go` gives a key to about half of the lone starts. It draws no further dice, and removes no check.

| a deliberate bug | `TestSeeds` | the tests of `core/view/workflow` |
|---|---|---|
| A mark stays for ever. | caught | not run |
| A row without a rival stays for the year. | caught | not run |
| A second start by the same origin counts as a rival. | missed | caught |
| A mark goes with the keys' retention, and not after a year. | missed | missed |

The third row is the slack: the audit does not ask whether a marked id has really had two origins. The fourth is an older gap, since the audit looks only for rows that stay too long.
Neither of those tests shows that a mark lasts for a job that waits beyond the retention. Each new key is used for one request only, so these starts are never sent again as new requests.

### Not run

- UN1 across a real midnight, or with a job or a step as the rival.
- UN2 at a move, a snapshot or a split, or on a disk with room.
- The change to `placement.Concerned`, beyond what the rounds' removals of nodes did.

## At `47bb920b` (format 14)

This check followed the fixes of UM4 and UM5. No round showed a loss of confirmed data but by its recoveries, nor a wrong answer.
Reading the two fixes gave two finds, each shown on real processes: **UO1**, a second charge with no pause, and **UO2**, an archive that falls behind for about a minute.

### Rounds

Six kinds of round ran, with new seeds and with no complaint excused. The 11 rounds had 308 faults and 690,043 requests that succeeded. The machine was crowded, so no speed means anything.

| kind | options |
|---|---|
| disks | `--ext4 --nodes 5 --partitions 16 --deep --fresh --sleepers 3000 --parts --python --rows mixed --haste 2 --pace 8 --for 90s --also corrupt-log,old-log,crowd-all` |
| mixed | `--mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --ext4 --nodes 3 --partitions 8 --haste 2 --pace 5 --for 90s` |
| archive | `--archive --instants 4 --resend --typescript --ext4 --nodes 3 --partitions 8 --pace 6 --haste 2 --also vouch,vouch`, with `REC_TERMINATES=1` |
| recoveries | `--recover 5 --resend --python-workers --nodes 3 --partitions 8 --pace 12 --for 15s` |
| upgrade | `--upgrade` from a build of `f3fb8e5f`, with `--bucket --instants 2 --steady 1000 --ext4 --nodes 4 --partitions 6 --pace 10 --haste 2 --for 75s --also corrupt-segment,rot-segment` |
| crowd | `--ext4 --memory 512 --nodes 3 --partitions 16 --crowd 25000 --pad 1000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch` |

| seed | kind | faults | requests that succeeded | verdict |
|---|---|---|---|---|
| 801 | disks | 37 | 15,132 | Held. |
| 802 | mixed | 33 | 9,344 | Held. |
| 803 | archive | 15 | 8,610 | D102, a false alarm. The round was ended by hand, and its last restore was not judged. All else held. |
| 804 | recoveries | 17 | 25,036 | D34, a false alarm as far as the record shows. All else held. |
| 805 | upgrade | 33 | 163,764 | Held. |
| 806 | crowd | 6 | 113,138 | D68, a false alarm. All else held. |
| 807 | upgrade | 46 | 166,548 | Held. |
| 808 | archive | 41 | 20,310 | D209, one needless pause, probably the known UJ4. All else held. |
| 809 | recoveries | 16 | 18,507 | Held. |
| 810 | crowd | 19 | 129,642 | Held. |
| 811 | archive | 45 | 20,012 | D209, three needless pauses, probably UJ4 too. All else held. |

### The complaints

The checker was not changed, so its three false alarms can come again.

- **803, D102.** The checker drew an instant within a gap that a vouch had made in the archive. `archive status` listed that gap, and the restore refused the instant without `--accept-loss`, as the manual says. The checker then kept trying to reach a cluster that had not been founded.
- **804, D34.** Nine jobs were still waiting at the audit. The first job of one order key had been cut short in its ninth attempt, for which the documented delay is 256 s. The audit gave up 143 s after that attempt, and the key's later jobs had never been leased. The record has no due time, so that delay is inferred, and nobody saw these jobs end.
- **806, D68.** Sixteen runs were paused as "may be new", and the crowd's rule allows a pause only if a worker was killed. Each had been started around one of two power cuts that ended in a vouch, and its id was named by a second start without a key. The manual pauses such a run. After a resume, each charged under one key.
- **808, D209.** One run was paused over a key in doubt after the release. It came from a job with a run id, whose pusher had started during the release that followed a vouch. That is what UJ4 looks like, but the record cannot show the skipped step that would prove it. The run charged under one key.
- **811, D209.** Three runs were paused likewise after a vouch and its release. A step had started each, or pushed its job, and one of those starters began 5 s after the release. Each charged under one key. So the archive's kind of round is likely to complain while UJ4 is open.

### The two fixes

The checks of UM4, UJ1, UM5 and UH2 all hold, once each. UM4's also holds on four partitions.

**UO1: UM4 remains for signals with a start that wait behind a live run.** After a restore and its release, two runs from the backup signal one id with a start, within the keys' retention, and in another order than in the lost history.
The id's live run ends after the retention without reading them. Its next run then charges under a second key, with no pause, which breaks B9.
`beginNext` begins that run through `awaitRivals(false)`, which skips the mark of rivals by then. It showed 3 times of 3, with a retention of 20 s, and the control held.
Like UM4 it came with UJ1's fix: `0108cda8` pauses the run. A build that calls `awaitRivals(true)` for a waiting signal's run passed this check and that of UJ1, once each.

**UO2: UM5's fix brings UH2 back for a distant shipper.** If a refused connection takes over 50 ms to come back, a rolling restart makes both quick nodes suspects, and a very slow third one holds up the archive.
With 60 ms, added by a proxy, the newest instant became 44, 46 and 76 s old in three runs, and 20 s in a fourth. The control held, and so did the shipper of `280624d1`.

### Not run

- A waiting start that replaces a live run, which begins by the same path as UO1's.
- UO1 with the default retention of a day, or after a recovery or a vouch.
- UO2 over a link with a real delay, or with nodes that are killed within a long read.
- The needless pauses of ids that jobs reuse, which the known issues now describe.

## At `280aacad` (format 14)

No round lost confirmed data but by its recoveries, and none showed a wrong answer.
The six rounds had 154 faults and 245,053 requests that succeeded. Four had no complaint. Two had one each, about paused runs, and no complaint was excused in advance.
Reading UN1's fix led to two finds. **UP1** is a narrow remainder of UL1, and charges twice. **UP2** is a needless pause.
All rounds ran at once on a crowded machine, so no speed means anything.

### Rounds

| seed | options | faults | requests that succeeded | verdict |
|---|---|---|---|---|
| 901 | `--ext4 --nodes 5 --partitions 16 --deep --fresh --sleepers 3000 --parts --python --rows mixed --haste 2 --pace 8 --for 90s --also corrupt-log,old-log,crowd-all` | 43 | 17,498 | Held. |
| 902 | `--mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --ext4 --nodes 3 --partitions 8 --haste 2 --pace 5 --for 90s` | 39 | 8,995 | Held. |
| 903 | `--archive --instants 4 --resend --typescript --ext4 --nodes 3 --partitions 8 --pace 6 --haste 2 --also vouch,vouch`, with `REC_TERMINATES=1` | 22 | 6,670 | D209, for one run that was paused after a release. That fits the known issue UJ4. All else held. |
| 904 | `--recover 5 --resend --python-workers --nodes 3 --partitions 8 --pace 12 --for 15s` | 12 | 18,282 | Held. |
| 905 | `--upgrade keelson13 --bucket --instants 2 --steady 1000 --ext4 --nodes 4 --partitions 6 --pace 10 --haste 2 --for 75s --also corrupt-segment,rot-segment` | 23 | 111,426 | Held. |
| 906 | `--ext4 --memory 512 --nodes 3 --partitions 16 --crowd 25000 --pad 1000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch` | 15 | 82,182 | D68, for five runs that were paused as "may be new". That is a false alarm, since the rule allows for no vouch. All else held. |

`keelson13` is a build of the last release, `f3fb8e5f`.

In 903 the run came from a job with a run id that a step had pushed, as in the round that found UJ4. Its parent's start was first sent just before the release that followed the round's only vouch.
It charged under one key once it was resumed. The match rests on those signs, and the skipped step itself was not seen.

In 906 the rule calls any pause wrong unless a worker was killed. But these pauses were over keys in doubt, and not over lost workers.
All five runs were first started within 0.6 s before a power cut of all nodes, and no start succeeded from two seconds after that cut until the vouch.
So their starts seem to have been among the last entries that the vouch kept. The client started each id a second time, without a key, and that call ended after the vouch. `backup.md` gives this pause to a start in doubt that has a rival.
All five completed once they were resumed. The partitions' logs were not read, and the rule was not mended.

Rounds 903 and 906 had one vouch each. The changed line matters only from a partition's second loss on.

### UN1's fix

The checks of UN1 and UL1 hold, and so do their controls, in one run each.

**UP1.** After two losses a run still charges twice if its start had no key, and the heir's unconfirmed entries span the end of a period of keys, with that start before it.
By default, that takes a leader that loses its majority in the moments before midnight UTC. A keyed start of the same id must then win in the lost history, and be sent again after the second loss.
`InRecentTail` asks for `ms >= lost.FromMs`, but the lost period is that of the last kept entry, and the run began just before it.
It showed in 4 runs of 4, with a retention of some minutes in the place of a day. It held in 2 of 2 with both entries after the period's end, in one run with only one loss, and in one whose kept start had a key.

**UP2.** A run that was started and confirmed between two losses is paused as "may be new" if a worker pauses it after the second, and a start under another key names its id before the release.
`InTail` ends every tail at the last loss, so the first tail covers all the time between the two. The journal's entry for UN1 admits this, but the manual and the known issues do not.
It showed in 4 runs of 4, and held in 3 of 3 with a run from before both losses. It also held in 2 of 2 where no worker had seen the run before the rival came.

By reading, neither is new with this change.

### Not run

- UP1 across a real midnight, or with a job or a step as either start.
- UP1 and UP2 at the commit before this one.
- A second loss that comes after the retention of keys, which replaces the lost period, with an older job as the rival.
- A second set of seeds, and the upgrade's own checks.

## At `19f8a5fe` (format 14)

This check followed the taking back of UJ1's fix. No round showed a loss of confirmed data but by its recoveries, nor a wrong answer.

### Rounds

Six kinds of round ran, with new seeds and with no complaint excused. The 8 rounds had 260 faults and 372,050 requests that succeeded. The machine was crowded, so no speed means anything.

| kind | options |
|---|---|
| disks | `--ext4 --nodes 5 --partitions 16 --deep --fresh --sleepers 3000 --parts --python --rows mixed --haste 2 --pace 8 --for 90s --also corrupt-log,old-log,crowd-all` |
| mixed | `--mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --ext4 --nodes 3 --partitions 8 --haste 2 --pace 5 --for 90s` |
| archive | `--archive --instants 4 --resend --typescript --ext4 --nodes 3 --partitions 8 --pace 6 --haste 2 --also vouch,vouch`, with `REC_TERMINATES=1` |
| recoveries | `--recover 5 --resend --python-workers --nodes 3 --partitions 8 --pace 12 --for 15s` |
| upgrade | `--upgrade` from a build of `f3fb8e5f`, with `--bucket --instants 2 --steady 1000 --ext4 --nodes 4 --partitions 6 --pace 10 --haste 2 --for 75s --also corrupt-segment,rot-segment` |
| crowd | `--ext4 --memory 512 --nodes 3 --partitions 16 --crowd 25000 --pad 1000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch` |

| seed | kind | faults | requests that succeeded | verdict |
|---|---|---|---|---|
| 1001 | disks | 45 | 30,963 | D51, a false alarm about two runs. All else held. |
| 1002 | mixed | 53 | 12,359 | Held. |
| 1003 | archive | 42 | 10,080 | D209, eight needless pauses, probably the known UJ4. All else held. |
| 1004 | recoveries | 15 | 21,886 | Held. |
| 1005 | upgrade | 36 | 136,275 | Held. |
| 1006 | crowd | 16 | 113,289 | Held. |
| 1007 | archive | 40 | 25,089 | D209, seven needless pauses, probably UJ4 too. All else held. |
| 1008 | recoveries | 13 | 22,109 | Held. |

### The complaints

The checker was not changed, so its false alarm can come again.

- **1001, D51.** Two runs of the workflow `scan` were terminated 17 and 67 ms after their last commit, before they had completed. Each had made a call and a commit, and got one `in_doubt` letter with its uid and input. That is what `docs/guides/stopping.md` says of a run between steps. The checker has no rule that accepts a letter for a scan.
- **1003, D209.** Eight runs of six orders were paused over a key in doubt after a vouch and its release. A step had started each, or pushed its job, and one order was answered only 2 s after the release. Two of the eight came from jobs that two others pushed once they were resumed. That is what UJ4 looks like, but the record cannot show the skipped step that would prove it. Each order charged under one key, also after the restore.
- **1007, D209.** Seven runs were paused likewise, within 3 s of the release that followed a vouch. A step had started each, or pushed its job. Five charged under one key. The other two charged under a new key after the restore, but only once their starters had been paused as "may be new" and resumed, as the manual allows.

### The checks

The checks of UO1, UM4 and UN1 hold, once each, and so do their controls.

### Not run

- The check of UJ1, which is a known issue again, and that of UP1.
- `forge`, which tests the checker with false records.
