# The record against the promises, at `f6d546be` (format 14)

The 29 rounds that were judged had 714 faults and 750,057 requests that succeeded. No complaint was excused.
No round lost confirmed data but by its recoveries, and none gave a wrong answer. One showed a blocked run, UL2. Two others had false alarms.
The upgrade from `f3fb8e5f` passed. Reading led to one wrong answer that the known issues lack, UL1.
Four rounds at a time shared twelve cores of a crowded machine, so no speed means anything.

## Finds

Each has a check on real processes, which was broken in three runs of three. Each control held in two of two. Both are open at this commit.

- **UL1, a second charge after two losses.** A recovery keeps a keyed start among its heir's unconfirmed entries. In the lost history another start of that id had won, and charged.
  The run is paused, and the heir then reboots and is vouched for. Both starts are sent again, and the release lets the run charge under a second key, with no pause as "may be new".
  The story of UA1 names this under "Left". The known issues and the README do not.
- **UL2, the SDKs disagree on a nested race.** If a race's loser ends with the error of an inner race's failed compensation, TypeScript throws that from the outer race, and Go and Python drop it.
  So one program fails in TypeScript and completes in Go, and a run that passes between them is blocked. It needs no fault, and the compensation is listed either way. RE3's fix left this difference.

The checks of UA1 to UA3, UD1 and UE1 to UE6 held, once each. That of UJ5, a known issue, was broken as expected.

## The upgrade

The trial of the upgrade from `f3fb8e5f` ran once, and all of its checks passed. It has three parts:

- A rolling upgrade under load, with a node that goes back, the raise, and restores from an archive across it.
- Folders, backups and an archive that the last release has left after `kill -9`.
- The last release's examples in all three SDKs, at format 13, at format 14 and after a restore.

## Changes to the recorder

| round | the complaint | why it was wrong | the change |
|---|---|---|---|
| 601 | D116: two rows led to no call. | A run that had taken another's id waited for that run's open call, through a link that the rule did not follow. The rows were gone at the second count. | A row may wait for a scope that itself leads to a call. None may be left at the second count, as before. |
| 602 | D52: a terminated run's history lacked steps that had applied. | A signal had started the run, which was terminated at once and listed it as unread. That frees its key, as the guide says. Its repeat started a second run with the same input, and the checker took the two for one. | Steps are held to the later run alone, but only if the earlier has no step, has listed its starting signal as unread, and had ended first. |
| 609 | D102: the archive could not be restored. | A vouch had left a gap, which `archive status` showed. The conductor drew an instant within it, and was rightly refused. | It draws only instants that the status lists, or later ones. No rule has changed. |

With the mended rules, `forge` caught all 76 lies that had a case in 601, and all 65 in 602. Five had no case. One lie is new: a row that waits for a scope without a call. No lie aims at the exception for 602.

## Rounds

`run` is the recorder's script, started in the checkout. The number after it is the seed. `keelson13` is a build of `f3fb8e5f`.
The first six are the commands of the last record, with new seeds. Rounds from 619 on ran the mended recorder.

| command | faults | requests that succeeded | verdict |
|---|---|---|---|
| `run 601 --ext4 --nodes 5 --partitions 16 --deep --fresh --sleepers 3000 --parts --python --rows mixed --haste 2 --pace 8 --for 90s --also corrupt-log,old-log,crowd-all` | 43 | 25,585 | D116, a false alarm. Held under the mended rule. |
| `run 602 --mix trees,limits,herds,ids,keys,large,tokens --sdks go,ts,py --tls --ext4 --nodes 3 --partitions 8 --haste 2 --pace 5 --for 90s` | 35 | 24,549 | D52, a false alarm. Held under the mended rule. |
| `REC_TERMINATES=1 run 603 --archive --instants 4 --resend --typescript --ext4 --nodes 3 --partitions 8 --pace 6 --haste 2 --also vouch,vouch` | 38 | 11,045 | Held. |
| `run 604 --recover 5 --resend --python-workers --nodes 3 --partitions 8 --pace 12 --for 15s` | 12 | 19,222 | Held. |
| `run 605 --upgrade keelson13 --bucket --instants 2 --steady 1000 --ext4 --nodes 4 --partitions 6 --pace 10 --haste 2 --for 75s --also corrupt-segment,rot-segment` | 32 | 193,515 | Held. |
| `run 606 --ext4 --memory 512 --nodes 3 --partitions 16 --crowd 25000 --pad 1000 --burst 2000 --wave 15s --rows mixed --workers 2 --pace 30 --for 70s --at-once 2 --faults kill,kill,pause,stutter,term,isolate,halve,one-link,drop-replies,resets,kill-all,kill-worker,pause-worker,wipe,rewind,split,wave-cut,wave-cut,vouch,vouch` | 23 | 84,507 | Held. |
| `run 607 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 8 | 7,184 | Held. |
| `REC_TERMINATES=1 run 608 --nodes 4 --partitions 6 --pace 4 --for 60s --haste 2 --also move,move,move,split` | 41 | 17,581 | Held. |
| `run 609 --resend --nodes 3 --partitions 6 --pace 20 --for 60s --ext4 --also vouch,vouch,vouch,vouch,split,split --archive --instants 1` | | | Void. The conductor asked for an instant in a gap, and I ended the round. The record up to that restore held. 622 repeats it. |
| `run 610 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 9 | 6,928 | Held. |
| `run 611 --nodes 5 --partitions 8 --pace 10 --haste 3 --ext4 --rows mixed --for 70s --faults move,move,move,move,left-behind,split,resize,kill,pause,isolate,kill-all,wipe,reboot` | 54 | 19,391 | Held. |
| `REC_TERMINATES=1 run 612 --resend --recover 4 --nodes 5 --partitions 10 --pace 8 --for 10s --typescript` | 12 | 15,098 | Held. |
| `REC_CONTROLS="fork fork terminate terminate replace cancel delete" run 613 --mix trees,limits --sdks go,ts,py --pace 3 --nodes 4 --partitions 6 --haste 2 --for 80s --also move,move` | 67 | 10,378 | **UL2** (D66, one run). All else held. |
| `run 614 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 10 | 6,355 | Held. |
| `run 615 --upgrade keelson13 --resend --bucket --nodes 4 --partitions 6 --pace 10 --haste 2 --ext4 --deep --also vouch,vouch,move,move,left-behind` | 33 | 40,937 | Held. |
| `REC_TERMINATES=1 run 616 --nodes 3 --partitions 6 --pace 5 --for 60s --python-workers --python` | 26 | 33,262 | Held. |
| `run 617 --resend --nodes 4 --partitions 6 --pace 20 --for 60s --ext4 --also vouch,vouch,vouch,vouch,move,move,split` | 27 | 17,075 | Held. |
| `REC_TERMINATES=1 run 618 --resend --recover 3 --nodes 4 --partitions 8 --pace 6 --for 15s --also move,move,vouch,vouch --ext4` | 15 | 23,954 | Held. |
| `run 619 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 14 | 8,033 | Held. |
| `run 620 --bucket --instants 2 --five --nodes 6 --partitions 4 --pace 12 --haste 2 --deep --faults kill,pause,isolate,halve,wipe,rewind,reboot,kill-all,move,move,move,split,left-behind,freeze-all` | 13 | 19,516 | Held. |
| `run 621 --mix trees,limits,herds,ids,keys --sdks go,ts,py --pace 4 --recover 2 --nodes 3 --partitions 6 --ext4` | 16 | 16,247 | Held. |
| `run 622 --resend --nodes 3 --partitions 6 --pace 20 --for 60s --ext4 --also vouch,vouch,vouch,vouch,split,split --archive --instants 2` | 28 | 13,038 | Held. |
| `REC_TERMINATES=1 run 623 --resend --recover 4 --nodes 3 --partitions 8 --pace 10 --for 15s --ext4 --also vouch,vouch,vouch,vouch` | 7 | 18,609 | Held. |
| `REC_CONTROLS="fork terminate terminate replace cancel delete" run 624 --mix trees,limits --sdks go,ts,py --pace 3 --nodes 4 --partitions 6 --haste 2 --for 80s --also move,move,vouch --ext4` | 40 | 4,776 | Held. |
| `run 625 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 11 | 10,549 | Held. |
| `REC_TERMINATES=1 run 626 --nodes 5 --partitions 8 --pace 4 --for 70s --haste 2 --typescript --faults move,move,move,split,resize,kill,pause,isolate,one-link,kill-worker,left-behind` | 29 | 9,733 | Held. |
| `run 627 --resend --recover 4 --nodes 5 --partitions 12 --pace 6 --for 10s --python-workers` | | | Not judged. I ended it when the time was up, after ten minutes. Its work had ended, and it had counted its rows, but its audit was not whole. |
| `run 628 --upgrade keelson13 --archive --instants 3 --nodes 4 --partitions 4 --pace 10 --fresh --sleepers 2000 --python --parts --also move,move` | 19 | 18,564 | Held. |
| `run 629 --ext4 --nodes 4 --partitions 16 --steady 1000 --pace 12 --faults corrupt-log,rot-log,old-log,old-folder,log-trap,corrupt-segment,rot-segment,crowd-all,full-power-cut-all,kill,split,move,move` | 17 | 52,160 | Held. |
| `run 630 --resend --nodes 5 --partitions 8 --pace 15 --for 60s --ext4 --also vouch,vouch,vouch,vouch,move,move --archive --instants 1` | 25 | 11,081 | Held. |
| `run 631 --resend --nodes 3 --partitions 8 --pace 40 --for 5s --recover 5 --workers 1` | 10 | 11,185 | Held. |

## Not run

- A recovery with TLS, a vouch for a disk that is really old, wrong clocks, damaged memory and ties of digests.
- Repeats over HTTP or from TypeScript and Python. Only Go sends the requests of `--resend`.
- Rival starts under load. Each order of `--resend` has an id of its own, and every loss has its release before the next. So no round could have met UL1.
- UL1 with a second recovery in the place of the vouch, and either find on the last release.
