# The check from outside learns format 8

This check is by a reader who had written none of the product. **It found one bug, which broke D4 and D166:**
[a full backlog left a push in doubt](../bugs/a-full-backlog-left-a-push-in-doubt.md). The same reader fixed that in `99ac1d7b`. No record shows lost data or a wrong answer.

[The promises](../../verify/promises.md#added-with-format-9) from D160 on are new, and this check added D177 to D185. R is the second recorder, which is not in this repository.
[The patch](recorder-format-8.patch) applies in its folder, after [that of the last check](verification-of-format-7.md).

## What was run

Two to four runs at a time shared five cores of a crowded machine. Faults include operations such as splits and backups.

| run | commit | seed | successful requests | result |
|---|---|---|--:|---|
| R, an upgrade from `3eb67e4f` | `75ecc74e` | 1540014 | 112,412 | It held through 31 faults. |
| R, an upgrade with steady appends | `75ecc74e` | 1540008 | 139,965 | It held through 37. |
| R, new: faults of the log, 16 partitions on 3 nodes | `a8143145` | 151007 | 122,215 | It held through 17. |
| R, new: the same shape on ext4 | `a8143145` | 151008 | 99,155 | It held through 25. |
| R, new: an upgrade with 12 partitions | `a8143145` | 153009 | 68,553 | It held through 25. |
| R, new: Python workers and consumers | `648e13d3` | 153010 | 24,464 | It held through 21. |
| `verify`, new: faults of the log, 12 partitions on 3 nodes | `a8143145` | 152005 | 108,615 | **18a broke.** |
| `verify`, new: splits amid kills | `a8143145` | 152006 | 55,709 | **18a broke.** |
| `verify`, new: splits amid restarts | `648e13d3` | 153024 | 115,064 | **18a broke.** |

After the fix, five runs of `verify` held on `99ac1d7b`, with 523,883 successful requests: 152005 and 152006 again, and with all the new load a secured run (152003),
one with vouches (152004) and one with wrong clocks (152001). Seed 153024 was not repeated. The other 13 jobs of the last check were not run here.

Two failures were the checks' own. Row 4d did not know two new workflows, and took their runs for lost in 152005 and 152006. It now judges them too.
The first Python worker returned a `Pending` without a type hint, so its runs were rightly blocked. We ended that round, and repeated its seed.

## Changes to the checks

No judgment was loosened. Both checks now damage a node's log after a kill and before one, put back an old copy of it or of a partition's folder, and set the trap
of the sixth promise with it. `verify` has the rows 6k to 6m and 16a to 18b, whose nine new judgments each catch forged records, 32 in all. Its usual deck of faults has five more, so each old one comes up less often.
R also requires that no node has the folder `log` before the raise. No lie was planted for that.

## What the faults reached

R decodes the newest records of each node's log twice a second, and counts the groups that have added entries. Within a second before 45 faults, there were eight or more,
and at most 20. With at least two there were 7 real power cuts, 5 full disks, 3 with I/O errors, 3 damaged logs, 3 old logs, 3 old folders and 3 traps.
In 151007 and 151008, nodes reported 58 replicas as damaged, and rebuilt them. R's rot under a running node was never drawn.

`verify` counts a fault of the log only if that was written to within two seconds. Seed 152005 had seven, with each of the five kinds, and two full disks.

## What was not judged

| promises | judged | not judged |
|---|---|---|
| D160 to D163, D181, D182 | 16a to 16d, in Go | Children in a select; `At`; changed cases; updates with a start, or with a bad input; calls in a race. |
| D164 | by R | The 850 ms; code that blocks; that a stop lets a handler finish; select and updates in Python. |
| D166, D167 | 18a and 18b | A workflow's backlog; a partition's exact share; all that passes a full backlog but a step's push. |
| D169, D170 | by both | That a scrub mends the log without a rebuild. |
| D172 | by the upgrades, since nothing failed | The connections themselves. |
| D173 to D175, D183, D184 | 17a and 17b | Runs of format 5; filters by status, wait or time; several pages; bulk pauses, resumes and terminates; the rate; rights; tags of forks. |
| D177 | 17c, with 400 runs and jobs | Large partitions. Few splits came about, since each is rightly put off while a node is down. |
| D165, D168, D171, D176, D178 to D180, D185 | not by themselves | Shared links, dozing leases and moving clients were only on while other promises were judged. |

The gaps of [the last check](verification-of-format-7.md#what-was-not-judged) remain.

## All 25 jobs, after the backlogs had gone

Another reader ran them two at a time on three cores, with the seeds 180000 to 180024, on `2d1c23e6`, `9e8c9a80` and `30f5e005`. Twenty held at once.
The other five held on `30f5e005`, each at its one repeat after the change below. The machine's load varied, so a repeat alone proves little.

| seed | what failed | cause | change |
|---|---|---|---|
| 180010 | **D42** | [In Python, a lapsed lease used no attempt](../bugs/python-lapsed-lease-cost-no-attempt.md). | That is fixed. |
| 180007, 180009 | **B18**: 378 and 1,177 runs were left after 150 s. The second round then outlasted its watch window and a time-out, which count as D24 and D34. | Steps on busy keys elsewhere took up to 158 attempts. | `b2cc4fce` is the fix for such crowds. |
| 180008 | No cluster was founded, by R's account. | It was, but seems to have outlasted its 3.3 s share of R's time-out. | R gives a founding two minutes. The command's default is longer. |
| 180022 | TypeScript workers could not start. | We rebuilt the SDK under them. | None. |

No job checked the rows 1b, 6m and 12c of `verify`. R had real power cuts, and the trap with a node's log. Whether nodes read ahead was not measured, since the cold round drew TLS.
For format 9, R needs that number in `sharedlog.go` and `upgrade.go`. The patch now has it, and [the next check](verification-of-format-9.md) ran with it.

`tools/upgrade-under-load` upgraded six nodes of `3eb67e4f` under that release's benchmark, with 300 bookings a second and 6,000 in flight. The audit passed.
