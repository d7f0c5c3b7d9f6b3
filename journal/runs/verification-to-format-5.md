# Verification runs up to the release of format 5

An independent check of what the README and these documents promise. Its core was written from them alone, without reading the implementation or its tests.
It uses only the Go SDK, HTTP, gRPC, the command line, and control over processes, the network, clocks and data folders. Its [extras](#the-kinds-behind-known-bugs) and [drills](#drills) were added later, from the reports of bugs that it had missed and for promises that it had left out.

About 220 clients and three workers use every kind of request, and record what they send and get back. Meanwhile these kinds of harm go on side by side:

| to | what is done |
|---|---|
| nodes | `kill`, `restart`, `pause`, `kill-all`, `reboot-all`; `wipe`, `rewind` and `corrupt` a disk; `retire` or `replace` a node; `resize` to five replicas and back; and the `trap` of the sixth promise, in which a lagging node and an old or empty disk are a majority; the same with a folder that was `left-behind` on another machine; a `vouch` for current disks while one node stays down after a reboot |
| the network | `isolate` a node, `halve` the cluster, cut `one-way`, leave a node one `bridge` to the rest, `drop-replies` to clients, `cut-clients` off, or give a node `slow-links`. What was held back arrives late, or is lost. |
| workers | `kill-worker`, `restart-worker`, and `pause-worker` for up to 7 s. The workers have three versions of one workflow, and each that is stopped returns with another, so deploys roll forward and back. |
| clocks and disks | In a [rigged build](#running-it) only: `set-clock` sets one clock wrong by up to an hour and back, and a disk has `failing-reads`, `failing-syncs` or is a `full-disk`. |
| the cluster's shape | `split`, `move`, and `backup`, of which one is then restored to new nodes |

After `corrupt`, the node gets no help: the next fault of a disk waits only until each of its replicas has caught up and passed a [scrub](../../docs/recovery.md#damaged-files).
The runs on this page up to `9551f42` are from before the scrub, and wiped that disk instead.

When that has ended, all work must finish, and everything is read once more. Then the record is held to each promise.

## The verdict on each promise

[promises.md](../../verify/promises.md) lists what was promised at `83aab9c`.

<!-- summary -->

These verdicts are for commit `2ad06eb`. They come from 9 runs of `verify` and 48 rounds of a second recorder, side by side on one machine,
with 3,584,109 requests that succeeded, and then from one run at Tidewell's peak rate. There were 1,939 faults. Of the 138 promises, 130 held, 8 were broken and 0 were not checked.

<!-- end of summary -->

*Held* means that no record contradicts the part of the promise that the named checks judge, which is seldom all of it. A promise that a [known issue](../../docs/known-issues.md) or another bug of that commit breaks is *broken*, though no run here may have met it.
*Operations* adds up the judgments of the checks, and *faults* are those of the runs in which they judged, where a drill counts as one. The checks are:

- **A number with a letter:** that row of `make verify`. It ran plain and secured, with vouches, with old disks, with one clock an hour slow or fast, with failing disks, and with all its drills. Two of its runs had only drills.
- **R:** a second recorder, which is not in this repository. It gives each process a network namespace, and its runs are random programs. It ran with 53 real power cuts on ext4, with disks from long ago,
  with recoveries and vouches that lose writes, with the TypeScript SDK, with five replicas and with one, with a codec, and with faults that last while service is demanded.
- **T:** Tidewell's own audit of 3,086,681 bookings, on 15 nodes that had the machine to themselves. They did 80,512 steps a second for 175 s, with short waits, so with up to 260,556 bookings in flight.
  Leaders were cut off, also one way, and lost replies, packets and a link. Two disks were put back and one was wiped, and a worker was killed. Simulated power cuts dropped what was not synced:
  once on all leaders, once on all nodes, and on all again before the audit. No client went unanswered for more than 5.1 s.
- **O:** a script in which the build of `83aab9c` meets this one's folders, cluster and backup, and the reverse. It also makes a rolling upgrade from `0afaeef` while a client writes, takes it back, and makes it again.

<!-- verdicts -->

| id | verdict | operations | faults | checks | remark |
|---|---|--:|--:|---|---|
| B1 | held | 85,396 | 330 | R |  |
| B2 | held | 4,999,391 | 1,895 | 1a, 6g, R, T |  |
| B3 | held | 767,928 | 1,786 | 1c, R |  |
| B4 | held | 1,416,209 | 1,882 | 2a, 2h, R |  |
| B5 | held | 4,007,569 | 1,894 | 2b, R, T |  |
| B6 | held | 5,393,780 | 1,894 | 3a, R, T |  |
| B7 | held | 4,595,474 | 1,894 | 4a, R, T |  |
| B8 | held | 5,824,097 | 1,894 | 4b, R, T |  |
| B9 | held | 3,659,012 | 1,895 | 4c, 4m, 6j, R, T | After a restore, a recovery or a vouch, a run is held before a call whose key is in doubt. If an operator releases it, that call gets the key of the lost one, whatever it now sends. |
| B10 | held | 569,347 | 1,882 | 5a, 5b, 5h, R |  |
| B11 | held | 6,342,756 | 1,657 | 6a, 6b, 6c, 6e, R, T |  |
| B12 | held | 5,025,372 | 1,798 | 1a, 2a, 3a, 4b, R, T |  |
| B13 | held | 3,665,505 | 1,364 | R, T |  |
| B14 | held | 4,601,198 | 1,894 | 4b, R, T |  |
| B15 | held | 3,126,597 | 1,364 | R, T |  |
| B16 | held | 767,235 | 1,256 | R |  |
| B17 | held | 393 | 1 | 12c |  |
| B18 | held | 590 | 1,916 | 7e, R |  |
| D1 | held | 932,983 | 1,882 | 1d, R |  |
| D2 | held | 922,692 | 1,882 | 1f, R |  |
| D3 | held | 547,531 | 1,882 | 1e, R |  |
| D4 | held | 148,909 | 530 | 1k |  |
| D5 | held | 338,080 | 1,795 | 1f, R |  |
| D6 | held | 248,708 | 1,883 | 1g, 1j, 4u, R |  |
| D7 | held | 33,006 | 1,882 | 1i, R |  |
| D8 | held | 16,526 | 530 | 1h |  |
| D9 | held | 767,246 | 1,256 | R |  |
| D10 | held | 59 | 1,352 | R |  |
| D11 | held | 21 | 3 | 10d |  |
| D12 | **broken** | 764,120 | 1,786 | 2d, R | ZZ1 and ZZ1b are open after a leap by a wrong clock. |
| D13 | held | 906,628 | 1,882 | 2c, R |  |
| D14 | held | 403,485 | 1,352 | R |  |
| D15 | held | 138 | 3 | 2k |  |
| D16 | held | 16,526 | 530 | 1h |  |
| D17 | held | 29,979 | 1,882 | 2i, R |  |
| D18 | held | 593,624 | 1,882 | 4r, R |  |
| D19 | held | 920,888 | 1,882 | 2b, R |  |
| D20 | held | 316,427 | 1,352 | R |  |
| D21 | held | 160,247 | 1,786 | 2g, 2j, R |  |
| D22 | held | 36,650 | 1,786 | 2f, R |  |
| D23 | held | 1,307,197 | 1,786 | 2e, R |  |
| D24 | held | 1,145,365 | 1,786 | 2e, R |  |
| D25 | held | 267 | 3 | 2l | The drill is only in Go. |
| D26 | held | 1,454,710 | 1,882 | 3a, R |  |
| D27 | held | 85,726 | 1,352 | R |  |
| D28 | **broken** | 1,728,306 | 1,882 | 3a, R | W5 is open for a reader that leaves out the provenance. |
| D29 | held | 194,373 | 1,796 | 3c, 3d, 3e, R |  |
| D30 | held | 3,900 | 1,352 | R |  |
| D31 | held | 350,060 | 1,786 | 3b, R |  |
| D32 | held | 275,169 | 1,256 | R |  |
| D33 | held | 336 | 1,256 | R |  |
| D34 | held | 248,406 | 1,882 | 5c, R |  |
| D35 | held | 85,411 | 1,882 | 5a, R |  |
| D36 | held | 200,988 | 1,882 | 1i, 5b, R |  |
| D37 | **broken** | 85,411 | 1,882 | 5a, R | ZZ1 and ZZ1b are open after a leap by a wrong clock. |
| D38 | held | 16,297 | 1,352 | R |  |
| D39 | held | 159,279 | 1,882 | 5d, R |  |
| D40 | held | 19,400 | 1,882 | 5e, R |  |
| D41 | held | 363 | 3 | 5j |  |
| D42 | held | 166,183 | 1,882 | 5f, R |  |
| D43 | held | 5,397 | 530 | 5g |  |
| D44 | held | 86 | 530 | 5i |  |
| D45 | held | 232,515 | 1,882 | 4d, 11d, R |  |
| D46 | held | 20,437 | 530 | 11e, 11f |  |
| D47 | held | 188,573 | 1,882 | 11d, R |  |
| D48 | held | 270,907 | 1,882 | 4d, 11a, R |  |
| D49 | held | 1,450,291 | 1,352 | R |  |
| D50 | held | 1,706,396 | 1,882 | 4b, R |  |
| D51 | held | 316,520 | 1,882 | 4b, R |  |
| D52 | held | 331,027 | 1,352 | R |  |
| D53 | held | 476,358 | 1,352 | R |  |
| D54 | held | 168,901 | 1,882 | 4q, 4r, R |  |
| D55 | held | 3,202,044 | 1,894 | 4f, R, T |  |
| D56 | held | 443,321 | 1,882 | 4e, 4q, R |  |
| D57 | held | 455,842 | 1,882 | 4i, R |  |
| D58 | held | 805,879 | 1,882 | 4i, 4t, R |  |
| D59 | held | 57,698 | 1,352 | R |  |
| D60 | held | 179,264 | 1,882 | 4l, R |  |
| D61 | held | 1,515,859 | 1,882 | 4l, R |  |
| D62 | held | 19,841 | 530 | 4h, 4s, 4v | A fork whose source may have begun a call now waits for an operator. |
| D63 | held | 3,088 | 531 | 4j, 4w, 4z |  |
| D64 | held | 678,737 | 1,352 | R |  |
| D65 | held | 48 | 1,352 | R |  |
| D66 | held | 754,848 | 1,882 | 4m, 4n, 4o, 4p, R | A vouch now holds runs until an operator releases them. |
| D67 | held | 188,729 | 1,352 | R |  |
| D68 | held | 12 | 3 | 4x |  |
| D69 | held | 9 | 3 | 4y |  |
| D70 | held | 53,672 | 1,352 | R |  |
| D71 | held | 190,944 | 1,883 | 4k, 4u, R |  |
| D72 | held | 144,775 | 1,882 | 11a, R |  |
| D73 | held | 41,114 | 1,857 | 4g, R |  |
| D74 | held | 94,829 | 1,882 | 11c, R |  |
| D75 | held | 70,847 | 1,882 | 11b, R |  |
| D76 | held | 63,131 | 1,352 | R |  |
| D77 | held | 61,121 | 1,882 | 4g, R |  |
| D78 | held | 36,005 | 1,882 | 8a, 8c, R |  |
| D79 | held | 6,126 | 530 | 8b |  |
| D80 | **broken** | 48 | 1,352 | R | Z3 is open for a steady flow of jobs that nobody pops, each with a new route and fairness key. |
| D81 | held | 4,901,198 | 1,277 | 7a, 7b, 7c, R |  |
| D82 | held | 633 | 1,916 | 7e, 7m, 7n, R |  |
| D83 | held | 2,041 | 17 | 7g, R |  |
| D84 | held | 694,938 | 1,356 | 6c, R |  |
| D85 | held | 507 | 389 | 6a |  |
| D86 | held | 740,049 | 1,356 | 6f, R |  |
| D87 | held | 948,448 | 1,364 | 7c, 7m, 7n, R |  |
| D88 | held | 57 | 3 | 7h |  |
| D89 | held | 1,865,215 | 8 | 6d, 6h |  |
| D90 | held | 934,755 | 12 | 6i |  |
| D91 | **broken** | 107,952 | 52 | 7d, 7f | QQ1 is open after a reboot of all, beside a slow clock. |
| D92 | held | 8,755 | 34 | R |  |
| D93 | held | 75 | 3 | 7i |  |
| D94 | held | 27 | 3 | 7j |  |
| D95 | **broken** | 117,805 | 99 | 7j, R | ZZ1 and ZZ1b are open after a leap by a wrong clock. Runs whose keys are in doubt end only once an operator has released them. |
| D96 | **broken** | 7,206 | 3 | 7k | L32 is open after a vouch or a recovery that goes on from a deposed leader. |
| D97 | held | 12 | 3 | 7o |  |
| D98 | held | 22 | 2 | 7l |  |
| D99 | held | 157 | 11 | O | No two builds with different formats can share a cluster yet, so the upgrade that was taken back was within one format. |
| D100 | held | 167,068 | 1,019 | 10a, R |  |
| D101 | held | 888 | 3 | 10c |  |
| D102 | held | 313,067 | 1,019 | 10b, R | Runs whose keys are in doubt end only once an operator has released them. A child that began after the backup can get other keys, if its parent goes on under another version. |
| D103 | held | 252 | 3 | 9c |  |
| D104 | held | 165 | 3 | 9d |  |
| D105 | held | 1,605 | 143 | 9a |  |
| D106 | held | 168 | 3 | 9e |  |
| D107 | held | 1,398 | 143 | 9b |  |
| D108 | held | 48 | 3 | 9f |  |
| D109 | held | 96 | 3 | 9g | Only requests with a browser's headers, and no browser. |
| D110 | held | 96 | 3 | 9h |  |
| D111 | held | 36 | 3 | 9i |  |
| D112 | held | 21 | 3 | 12b |  |
| D113 | held | 456 | 3 | 12d | Only connections and waiting requests. A flood of large puts [misses its aim](../../docs/known-issues.md) for a node's memory. |
| D114 | held | 45 | 3 | 12a |  |
| D115 | **broken** | 393 | 1 | 12c | Z3 is open for a steady flow of jobs that nobody pops, each with a new route and fairness key. |
| D116 | held | 1,298 | 1,256 | R |  |
| D117 | held | 88,343 | 103 | R |  |
| D118 | held | 338,080 | 1,795 | 1f, R |  |
| D119 | held | 24 | 3 | 13a | Only `Replay`. |
| D120 | held | 12 | 3 | 13b | Only `keelson dev`. The tests of `docs/` run the pages' commands. |

<!-- end of verdicts -->

### What the runs complained of

No run at this commit had a complaint, and none was repeated. The bugs in the table are known issues, which these runs did not meet. Nor did they aim at most of the bugs that were fixed last, which rest on their own tests.
So do the changes in `1873d5a`, which came after the check.

Trial runs on the way to this commit had complaints, and one was a bug. **QQ1:** with one slow clock, a reboot of all and slow links to the third node, row 2j saw a key that was read 0.6 s or more after its TTL.
It is [open](../bugs/QQ1-an-outage-that-one-clock-hides.md), and the row is as strict as it was, so `make verify-clock` can fail now and then.

In the others, the second recorder asked for more than is promised. It was changed before the runs above, and then caught each lie that was planted in its records.

| complaint | what had happened | what it now allows |
|---|---|---|
| D116: rows were left when all work had ended. | An ended run [keeps its children's ends](../bugs/H13-forks-keep-children.md), for its forks. | Such a row, while its parent is kept. |
| D49: a wait for a child failed as `not_found`. | A recovery had lost that child's start. | That, if the child began in the lost time and is gone. |
| D102: a restore held a run twice. | They were two runs with one id. | One pause for each uid. |
| D102: a call had another key after a restore. | It was that of a child which began after the backup. Its parent was held, was resumed, took the path of a newer version, and so started the child with other keys. [The guarantees](../../docs/guarantees.md#4-a-recorded-step-never-runs-again) name that limit, and did at `83aab9c`. A real service would have done that call twice. | That, if the parent made a call that it had left out in the lost time. The runs above had no such case. |

### What the checks now allow

Some fixes stop and ask where Keelson used to guess. At `83aab9c` the checks allowed none of this. Each case needs its reason in the record, or the promise is broken.

| what | when it is allowed |
|---|---|
| A fork is paused before its first call (4o). | Once, and only if its source was stopped at a moment when it may have begun a call. 4v demands the pause if the source had. |
| A run is paused because a key is in doubt (4o, R). | Once for each restore, and once for each vouch that came in its life, or that a wrong clock puts there: a fast one makes the vouch later, and a start through a node with any wrong clock counts as older. 6j demands the pause after a vouch that gave up a call. R allows it after a recovery or a vouch, until `workflow release`. |
| Two calls have one key (R). | Only across a loss of writes, and only if an operator resumed or released the run in between. |
| A read of records that are kept is `truncated` (3e, R). | After a vouch, if its offset has no epoch. In R, after a loss of writes: what a follower has read, less what it was told to go back over, must be the stream as it ends up. Its followers keep the epoch and the provenance. |
| A vouch is refused (R). | Only if the status says that a later leader was heard of. No round came to that. |

## The kinds behind known bugs

At `83aab9c` this check passed, though that commit had many bugs. These kinds of request and fault were added to reach some of them. Nearly each was run against the nodes and the SDK of `83aab9c`,
and broke the rows that are named. A *drill* has a small cluster of its own and no load, since it gives up writes or changes a setting that the load relies on.

| extra or fault | what it does | broke at `83aab9c` |
|---|---|---|
| `causes` | ends a write's context with another request's error as the cause | 1f |
| `command-line` | appends from a script, at times with output that cannot be written, and gives up waiting for runs | 1e, 1f |
| `empty-conditions`, `lone-discards` | commits a condition that only names a key, and a discard without an id | 1h |
| `grpc` | has clients use the same keys, streams, queues and runs over gRPC | nothing |
| `unknown-fields` | sends gRPC requests with a field that no node knows | 1h |
| `twin-routes` | uses one idempotency key on two routes with the same slot | 1j |
| `expiries` | reads keys half a second or more after their TTL, and waits through outages | 2j |
| `branch-versions` | asks for a version in parallel branches, after a wait, during deploys | 4o, 4p |
| `steps-elsewhere` | has steps on another route fail on a busy key, or write too much | 4q |
| `rushes` | starts 80 runs on one key, with a short time-out and two attempts | 4r |
| `refunds` | pauses and forks runs whose compensating call may be under way | 4s |
| `late-calls` | terminates runs while their code is between two steps | 4t |
| `pops-in-transactions`, `large-pops` | pops in transactions whose answers are held up, or would be too large | 5h, 5i |
| `schedules` | makes, replaces and removes schedules under faults | not tried |
| `restarts` | terminates and restarts, or replaces twice, a run that has a step out | 11f |
| `left-behind` (a fault) | moves a node to another machine and back, while the only peer that knows better is down | 6a, 6e and more |
| `vouch`, `slow-links` (faults) | as above | nothing |
| `vouch-for-old-disk` (a drill) | gives up writes by a vouch, writes on, and lets the silent node return | 6g |
| `raise-retention` (a drill) | raises the retention of runs and of idempotency keys while there are some | 4u |
| `lift-retention` (a drill) | lifts the retention of streams while a partition has no majority | 3d |

A run has all of them, unless `--extras` or `--faults` names some. Two minutes are too few for every fault of the nodes to come up, so name a fault to be sure of it.

## Drills

The other drills each follow a script on a small cluster of real processes, and are the only check of one row. `bin/verify drill FOLDER` runs them without the load, and `bin/verify drill --help` names them.
They have no forged records of their own, and were not run against `83aab9c`.

| rows | about |
|---|---|
| 2k, 2l, 5j | failed writes in a transaction, values that come back as stored, priorities and turns |
| 4x, 4y, 4z, 13a | a run that kills its workers, code that hangs, a schedule after an outage, replays of changed code |
| 6j, 7j, 7k, 7o | a vouch that gives up a call, recoveries, a step's site that loses entries, two histories |
| 7g, 7h, 7i, 7m, 7n | the directory down, rolling restarts, the loss of a zone, drains and replacements beside a cut link or a failed disk |
| 7l | an entry that kills its replicas, and `cluster refuse`, in a rigged build |
| 9c to 9i | strangers, impostors, namespaces, secrets, browsers, new certificates, codecs |
| 10c, 10d | spoiled backups, and clients of the old cluster at a restored one |
| 12a to 12d | the documented limits, wild requests, 500,000 deadlines at once (`wave`, which runs only if it is named), connections that never finish |
| 13b | `keelson dev` through restarts |

## Earlier verdicts

At `02140cd`, 121 promises held and 17 were broken. That check found [LL1](../bugs/LL1-a-follower-forgets-its-leader.md). At `a7a8d49`, 123 held and 15 were broken. At `857e68f`, 91 held, 22 were broken and 25 were not checked.

These are for commit `ad05ee6`:

- 36 runs of two minutes, with five nodes on one virtual machine of 8 cores, two runs at a time. Half of them had TLS and tokens.
- 2 runs of four minutes, with five nodes on five virtual machines and the clients on a sixth. Each had 21 power cuts that dropped unsynced writes, 12 of them of all
  five machines at once. One machine's clock was an hour fast in one run, and an hour slow in the other.
- 1 run beside `peak.json` (81,176 steps a second, 2.09 million bookings in flight), with 15 nodes on one machine of 32 cores. Its nodes were killed, paused, restarted or wiped 45 times and
  drained 29 times. It had no splits and no network faults. Tidewell's own audit passed too.

8,973,584 requests succeeded, 572,182 were not applied, and 549,498 had an unknown outcome. *Operations* are the requests, records or runs that a check judged.
*Faults* are all those of the runs in which it did, or for 1b and 6b to 7d those of the kind that it names.

| | promise | verdict | operations | faults |
|---|---|---|--:|--:|
| 1a | An acknowledged write is kept. | held | 912,466 | 3,128 |
| 1b | It is kept through power cuts. | held | 131,506 | 42 |
| 1c | A node without a majority refuses writes and fresh reads. | held | 6,724 | 2,726 |
| 1d | A request applies at most once and as a whole, however it is retried. | held | 999,726 | 3,128 |
| 1e | A write that is said to be not applied never applies. | held | 23,863 | 3,128 |
| 1f | Every error says not applied or outcome unknown; over HTTP only the latter is 504. | held | 1,121,680 | 3,128 |
| 1g | Repeats under an idempotency key apply once, and get the first answer. | held | 246,860 | 3,128 |
| 1h | A request that is malformed or too large, or whose condition fails, is refused whole with its code. | held | 32,064 | 3,128 |
| 1i | A transaction with an idempotency key, or with an ack in it, applies once. | held | 63,236 | 3,128 |
| 2a | Reads, scans, puts and swaps of a key are linearizable. | held | 1,339,633 | 3,128 |
| 2b | A stale read is never older than what its session knows. | held | 1,077,267 | 3,128 |
| 2c | A transaction on one route is atomic and isolated. | held | 108,625 | 3,128 |
| 2d | A key's version rises with each write, and is never reused. | held | 3,443,422 | 3,128 |
| 2e | A watch sees each change once, in order, and resumes from any cursor. | held | 1,561,809 | 3,128 |
| 2f | A scan is in name order, and misses no key. | held | 10,381 | 3,128 |
| 2g | A key does not expire early, or come back. | held | 123,051 | 3,128 |
| 2h | A deleted key stays deleted. | held | 77,193 | 3,128 |
| 2i | A guarded add never passes its bounds. | held | 127,768 | 3,128 |
| 3a | Every reader sees a stream in one order, without gaps. | held | 8,976,107 | 3,128 |
| 3b | A consumer group handles every record, and skips none. | held | 773,132 | 3,128 |
| 3c | Retention drops no record early. | held | 64,126 | 3,128 |
| 4a | A recorded step never runs again. | held | 2,230,836 | 3,128 |
| 4b | A step's effects, sent ones too, apply exactly once if it is recorded, and else never. | held | 1,235,168 | 3,128 |
| 4c | An outside call always has the same key, and no other call has it. | held | 615,025 | 3,128 |
| 4d | A run starts once, from a request or a job, is listed once, and ends as its code says. | held | 349,454 | 3,128 |
| 4e | A failed or canceled run compensates, and no step is compensated twice. | held | 405,746 | 3,128 |
| 4f | No timer fires early. | held | 296,207 | 3,128 |
| 4g | A signal arrives once, also from before the start, and beats a later timer. | held | 348,657 | 3,128 |
| 4h | A fork copies its source's steps without running them, and only one takes over their effects. | held | 116,226 | 3,128 |
| 4i | A cancel or a terminate stops the run. | held | 50,201 | 3,128 |
| 4j | A schedule starts one run at each time, none early, and none once it is removed. | held | 5,360 | 3,128 |
| 4k | An ended run is kept for its retention. | held | 10,340 | 2,726 |
| 4l | Parallel branches, and runs that continue as new, apply each step once. | held | 20,427 | 3,128 |
| 5a | A job has at most one live lease, and its fencing tokens rise. | held | 428,643 | 3,128 |
| 5b | An acknowledged job never returns, and an ended lease cannot ack. | held | 326,856 | 3,128 |
| 5c | A job stays until it is acknowledged. | held | 343,715 | 3,128 |
| 5d | A delayed job is not handed out early. | held | 112,225 | 3,128 |
| 5e | Jobs with one order key go one at a time, in order. | held | 39,809 | 3,128 |
| 5f | A job that has used up its attempts is a dead letter, and is leased no more. | held | 15,160 | 3,128 |
| 6a | An old or empty disk neither votes nor answers while the only peer that knows better is down. | held | 4,760 | 2,726 |
| 6b | The main promises hold when a node returns with an old disk. | held | 11,964,297 | 49 |
| 6c | They hold when it returns with an empty one. | held | 13,815,879 | 56 |
| 6d | They hold when it returns with a damaged one. | held | 11,297,347 | 45 |
| 7a | They hold through splits. | held | 13,598,127 | 164 |
| 7b | They hold through moves. | held | 15,449,709 | 190 |
| 7c | They hold while nodes are removed, replaced and added, and the number of replicas changes. | held | 11,964,297 | 127 |
| 7d | One wrong clock ends no lease, timer, delay or TTL early. | held | 100,460 | 2 |
| 7e | Faults cost only time: no process crashes, and afterwards all work ends and all that is due expires. | held | 2,044 | 3,128 |
| 8a | A queue's concurrency limits hold, for all keys and for each. | held | 31,775 | 3,128 |
| 8b | A queue's rate limit holds in every window. | held | 49,052 | 3,128 |
| 8c | A workflow's concurrency limit holds. | held | 12,097 | 3,128 |
| 9a | A token works at once on any node, and only within its right and namespace. | held | 26,015 | 1,363 |
| 9b | Once every node has confirmed a revocation, none accepts the token. | held | 22,848 | 1,363 |
| 10a | A backup is of one instant, and has all that was acknowledged before it began. | held | 815,968 | 2,958 |
| 10b | A restored cluster finishes its runs exactly once, with the same keys for outside calls. | held | 1,329,055 | 2,958 |

## Signals, run ids, deploys and abandoned pops

These promises are newer than the runs above. They were checked at `2361b33`, in 6 runs of 40 s with five nodes on one crowded machine, half of them with TLS and tokens. There were 171 faults,
and every kind was among them. The promises above held in these runs too, apart from 1b and 7d, which need faults from outside and were not checked. 568,688 requests succeeded, 50,371 were not applied, and 41,143 had an unknown outcome.

| | promise | verdict | operations | faults |
|---|---|---|--:|--:|
| 4m | Through deploys and rollbacks, a call has one key, no other has it, and it is recorded once. | held | 60,966 | 45 |
| 4n | Through them every run completes, and a version applies to it wholly or not at all. | held | 5,936 | 45 |
| 4o | No run needs an operator: none is blocked, or stays paused unless a client asked for that, or it is a fork whose source may have begun a call. | held | 46,400 | 171 |
| 5g | An abandoned pop makes no dead letter of a job that nobody saw. | held | 3,031 | 171 |
| 11a | An accepted signal, or a job with a run id, reaches exactly one run or is listed as undelivered. | held | 17,827 | 171 |
| 11b | A signal with a start reaches a run. | held | 10,660 | 171 |
| 11c | A repeated signal is told truly whether it is a duplicate or too late. | held | 17,640 | 171 |
| 11d | A start never gives the run or result of another input, unless it asked for that. | held | 5,879 | 171 |
| 11e | A start replaces a run, or is refused, only as its policies say, and once under its key. | held | 8,314 | 171 |

- **Deploys.** The versions put a call in front of another, put one in front of a call with the same name, add a parallel branch, and take a call out. Of 43,476 calls, 431 were begun under
  more than one version. When the faults end, a worker gets the newest version if none has it. Nothing else is done for the runs.
- **Paused runs.** Clients pause runs too, and a fault may lose their resume, so the audit resumes what it finds paused. It records each, and 4o is broken unless a client's pause explains it.
  Any error that a worker logs, as it does when it blocks a run, breaks 4o too.
- **Signals** come from the SDK, over HTTP and from outboxes, with and without a start, and some do not decode. Their runs complete, fail, continue as new, and are canceled, terminated and replaced.
  When all runs have ended, the audit repeats each keyed signal, and just one answer is then true. That a signal is listed if its run never starts counts under 7e.
- **Abandoned pops.** Each job has one attempt and a queue of its own. It is judged unless [the guarantees](../../docs/guarantees.md#5-a-job-has-one-holder-and-an-ack-is-final) let its lease count: when the popping client or node
  did not hear from the partition for 2 s or failed to read from it, an answer over HTTP was lost, or a cut held back a hang-up. That left 3,031 of 3,488 jobs. Of the other 457, four became dead letters that nobody saw.

At `fa80539`, eight runs of `make verify`, each on a virtual machine of its own and six of them with TLS and tokens, broke nothing. They had 1,923,349 requests that succeeded, and 622 faults.

One more such run, at `c79f7a3`, broke nothing. Three earlier runs broke a promise through faults of the check's own. [The journal](../design/verify.md#the-second-round-of-promises) has them.

## What was found

The same runs, but for the one at peak, were made before at `c4b1ba4` and `c6c7b56`. Each of those commits broke one promise.

| what | now |
|---|---|
| 9b: in one run, a read with a revoked token succeeded through a node that was being removed. | Fixed in `ad05ee6`: [the cause](../bugs/bugs.md#a-removed-node-passed-on-a-revoked-tokens-calls). |
| 3c: with one slow clock, records that were written within half a second of a split's pause were kept for 2.89 s in place of 3. It was seen at one split. [The guarantees](../../docs/guarantees.md#what-is-assumed) allowed that only after an outage. | Fixed since, and reproduced in the simulator: [the cause](../bugs/bugs.md#one-slow-clock-cut-retention-short). |
| 1f: an HTTP request whose deadline passed before its handler began, or whose node was ending, got a bare 504 or 499 with no code and no outcome. | Fixed in `6e429f1`. |
| `keelson cluster wait` called a replica well for 4.5 s after it had logged that its store had failed. | `b192013` is meant to fix it. No check here would notice. |

Two more runs failed 7e through faults of the check's own. [The journal](../design/verify.md) has them.

## Moves and splits during a rebuild

In the runs above, no move or split began while a replica was being rebuilt. Now they do, and a fault that spoils a disk waits for that node's replicas alone, for at most 90 s.
These three runs of 320 s were made beside `peak.json`, at about `1785e14`. The 15 nodes had a virtual machine of 4 cores each, and the load had four of 8. A script killed, paused, restarted and wiped
the nodes from outside, one at a time, and waited with `verify await` before and after each wipe.

| | node faults, and wipes among them | drains, and those begun during a rebuild | splits | longest rebuild | verdict |
|---|---|---|---|---|---|
| 1 | 35, 9 | 24, 11 | 0 | 49 s | Tidewell's audit saw timers fire early, the three that it printed by under 1 ms. It needs clocks that agree, and these were up to 27 ms from the checker's. All else held. |
| 2 | 31, 8 | 26, 8 | 0 | 85 s | The same run with the clocks held within 0.25 ms for 99% of the time. All 41 promises that it checks held, and so did the audit, at 81,316 steps a second. |
| 3 | 40, 10 | 13, 5 | 7 | over 90 s | **7e was broken.** With 12 partitions on those cores, one leader was saturated, fell three minutes behind, and rebuilt its replicas too slowly. No answer was wrong, and the audit passed. |

The slow rebuild is [reproduced and fixed](../bugs/bugs.md#a-saturated-leader-rebuilt-its-replicas-too-slowly) in a test of its own. The run with splits was then repeated at `40a646d`, by
[the command below](#running-it), with all 15 nodes and the load on one machine of 32 cores. It had 49 faults of nodes, 12 of them wipes, and 22 moves and 7 splits. Of those, 13 moves and 3 splits began during a
wipe's fault, the longest of which took 48 s with its waits. All 52 promises that it checks held, and so did Tidewell's audit of 5,121,618 bookings.

**That machine did not keep up, though.** With up to 12 partitions and these faults it did 50,000 steps a second in the first 200 s and 30,000 afterwards, and new bookings waited for up to four minutes.

## With direct links, and leaders ahead of their disks

These runs came after clients got direct links, claims began to bring keys, and leaders began to answer ahead of their own disks. None broke a promise.

| commit | run | requests that succeeded | faults |
|---|---|--:|---|
| `9551f42` | three machines, 540 s, beside 600 bookings a second | 754,108 | 16 real power cuts: 10 of all machines, 6 during a split, and 5 while a leader's disk was slowed |
| `0103aaa` | the same for 180 s | 506,544 | 4 rounds of such cuts |
| `5a10a5a` | `make verify`, twice, on one machine of 8 cores | 425,982 | about 68 in each |

Tidewell's audit passed beside both runs with power cuts. Their splits were made from outside, so the record has no verdict on the promise about splits.

## Not checked

These are promised too, and neither recorder says anything about them. [guarantees.md](../../docs/guarantees.md) names the project's own tests.

| about | what |
|---|---|
| load | At Tidewell's peak rate: damaged disks, real power cuts, backups and tokens, and network faults or old disks with 2 million bookings in flight. But for T, the verdicts above are from a few thousand requests a second at most. |
| machines | The verdicts above are from one machine. Only the earlier ones had nodes on several. |
| keys | `truncated` past the watch window; the end of an idempotency key's retention, and of the retry window; a client whose own clock is wrong. |
| queues | Discard; `end-lease`; turns by fairness key when jobs are popped by route. |
| undelivered | Children, schedules and starts from an outbox whose id is taken; other writes from an outbox that fail; signals to a uid, in a transaction, or through a fork. |
| workflows | That a run which mismatched goes on with mended code; taking out an old version's path; compensations with a full history; that runs are taken over within five seconds. |
| limits | Rates for workflows and for keys; all overload bounds but that on unfinished requests. |
| security | Rights other than `read` and `admin`; expiry of tokens; that a revocation closes open connections; a real browser. |
| operations | A vouch that is refused, and the recovery after it; narrow links between nodes; a leader that takes no new connections; an old folder of a group of one; `refuse --force`; versions after a restore; a rolling upgrade to a newer format; splits that begin by themselves; interrupted restores. |
| clients | gRPC's streaming methods, most verbs of the command line, `keelsontest`, and the console. |

## Running it

It needs Linux. `make verify` makes one run of about five minutes, with its drills, on a secured cluster, prints such a table, and fails if a promise is broken. For more:

```sh
for seed in 1 2 3; do bin/verify run /tmp/record-$seed --seed $seed; done
bin/verify check /tmp/record-*
```

A seed decides the faults and the clients' choices, but not their timing. A record is a folder of JSON lines, with the nodes' logs, and their disks if a promise is broken.

The record's times are those of the monotonic clock, which stands still while a virtual machine is suspended. So each jump ahead of the wall clock is counted as time that has passed, and the report says
how much that was. Do not set this machine's clock during a run. A suspension can still break 4a, in the way that [its limits](../../docs/guarantees.md#4-a-recorded-step-never-runs-again) describe. This is tested with forged clocks only: no run above had a suspension.

**With wrong clocks and failing disks**, `make verify-clock` makes a *rigged build* of `keelson`. Its standard library obeys a few numbers in a file, so that a node's time of day can be set and its reads, writes and syncs can fail.
Keelson's own code is changed in one place: a put to one key ends the process, for the drill of `cluster refuse`. One node's clock is an hour slow for the whole run, and
`VERIFY_CLOCK=--wrong-clock=5s` sets another offset. Such a run has no TLS, since that node would find the certificates not yet valid.

**On other machines**, with faults from outside. The nodes must run with `--insecure`, and a power cut must also empty their `--witness-dir`, as a real one does:

```sh
bin/verify run /tmp/power --addr db1:7420,db2:7420,db3:7420,db4:7420,db5:7420 --for 240s --clock-skew 50ms
bin/verify check /tmp/power --outside power-loss=21,wrong-time=1
```

Before you spoil a disk there, and again afterwards, `bin/verify await --addr ...` waits as a run's own faults do.

**Beside Tidewell's peak**, whose own audit then counts under 7e:

```sh
make build
bin/verify run /tmp/peak --for 320s --nodes 15 --partitions 5 --faults kill,restart,pause,wipe,move,split,kill-worker,restart-worker,pause-worker \
  --beside 'bin/tidewell bench workloads/peak.json --addr $KEELSON_ADDR'
```

## That it can fail

Each check of the load has forged records that must break it, and sound ones that must not: `go test ./verify/...`. And `--faults betray` puts every disk back by a few
seconds, which no cluster can survive. With `--for 20s`, that broke 24 of the promises in the first table. At `2361b33`, with `kill-worker` too, it broke 33, among them all of the second table but 5g.

Nodes of `3933419`, which had the bugs, broke 5g, 11a and 11c. They refuse today's workers, so that run showed nothing about deploys or results. Workers whose changes were not put behind a version
broke 4m, 4n and 4o.
