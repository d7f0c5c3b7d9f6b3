# Finer rules that the manual leaves out

The manual keeps what a reader can act on, as [the guides'](manual.md) and [the reference's](reference-pages.md) entries explain. These rules were
cut from it at format 13, and still held then. They are given nearly in the words that it had at `0e9c1ae0`, for whoever checks or changes the code.
They are not kept up to date.

## Compensations that are owed

| the run | its mark | the message's reason |
|---|---|---|
| ends with a compensation's error, also a child's that it passes on | `failed` | `compensation_failed` |
| ends so, and each compensating step that has failed is a call whose last attempt ran out of time | `in_doubt` | `in_doubt` |
| fails or is canceled after a continue-as-new has dropped compensations | `failed` | `compensation_failed` |
| is terminated while a compensation waits: for a retry, a timer, a signal or the run's children | `failed` | `compensation_failed` |
| is terminated while a compensation is under way in a worker, a child or another partition, or after a worker has lost the run within an attempt | `in_doubt` | `in_doubt` |
| is terminated between two compensations, or after a cancel or a lost race has stopped work that may have some | `in_doubt` | `in_doubt` |
| has done something that could be undone, and is terminated at a step that has failed, or blocked by a bug between two steps | `in_doubt` | `in_doubt` |
| has a failed compensating step that its code may have handled: before a terminate, in a race's loser, or if its error has 4 KiB, or 1 KiB once encoded | `in_doubt` | `in_doubt` |

A run is terminated by name, in bulk, with its parent, by a start that replaces it, or by a fork that takes over its effects. Its
open compensations then stay in its history, as failed steps with their last errors. Read that history before you act: later
compensations have not run. A run that is terminated while it goes
forward is not listed. Nor is one whose code has failed with no failed step before that, until it sends its first compensation.

## Pauses after lost entries

| who lost entries | what had happened | what follows |
|---|---|---|
| the site | Home has no outcome of the step. | The step is tried again. |
| the site | Home has no outcome, but the worker was told of a success and goes on. | The run is paused, and does not end. A resume does the step again. |
| the site | Home has a refusal, and sends the old request again. | The site skips that request. |
| the site | Home has a success, and the site still has the step open or gets its request again. | The run is paused unless it has ended. A resume goes on without the effects. |
| home | Home still waits for the step, or its outcome is on its way. | The run is paused. A resume does the step again, perhaps for the second time. |

If a step that was refused comes back, its effects become its outcome if another attempt is under way. If none is, the run is paused unless it has ended, even
if the step is recorded as failed or was done at another site. A later attempt for another site waits for the first site's answer.

## A signal that the loser of a race has read

| after the signal, the loser | the signal |
|---|---|
| had a call, a commit or a start succeed | has been used |
| may have begun a call, did a compensation, or had gone on to another wait before the winner's last step ended | is listed as `in_doubt` |
| did none of these | goes back as the race returns, so a later wait gets it; one with a start that any wait has followed is listed as `in_doubt` instead |

## Probations and abandoned code

| deaths with the run | how the next worker begins it | what the run shows |
|---|---|---|
| 1 | It is *on probation*: the worker first tells the cluster that its code is about to begin. | a lost lease |
| 2 | It is one of 8 suspects that begin together. Each suspect that does no harm lets in two more, against which no death is counted. | failing, with `ErrCrashed` (`"crashed"` in TypeScript) |
| 3 and 4 | It runs alone. The worker logs that, hands its other runs back, and takes no new ones. | the same |
| 5 | It is not begun. | paused, with the name of the last step that it began |

After the first death, a death counts only if it comes during the probation, which lasts a quarter of a second. A run that
outlives a probation goes back to the first row. It is cleared once it records a step outside any `Parallel`, or goes back to
waiting. So killing workers now and then pauses nothing, and an orderly stop never counts. If a worker in Go or TypeScript is only
cut off while it runs a suspect alone, it says so when it is back. That loss then no longer counts, and a pause over it ends,
unless the run has lost more than twelve leases.

If workers keep dying after the probation with no step recorded, each death makes the next probation eight times as long. That
catches code which takes a while to kill its worker.

- To run a suspect alone, a worker gives its other calls a second to finish, and then ends their contexts. They are made again
  with the same keys.
- While suspects wait to run alone, a worker gives them half of its time. Four kills during one long call can bring up to 8
  innocent runs of each worker that far.

By default a call's first attempt gets five minutes, and a commit's 30 seconds. Each later attempt gets that time plus the time
that the step has taken so far, but the time-out at most doubles from one attempt to the next. So slow code gets through in the
end. A `Timeout` that you set does not grow.

The worker abandons a commit, or a call that has a `Timeout`, at once in TypeScript, and a second later in Go and Python.
The attempt has then failed like any other, and a cancel can take effect. The abandoned code
goes on, perhaps beside the next attempt, which has the same idempotency key. If an abandoned call succeeds while its step is still
open, its worker records that success, and any worker that has the run by then stops and replays it. In a parallel branch,
that waits until no other branch has a call under way. Any other late result is dropped, and so is that of an attempt that has
checkpointed.

While abandoned code runs, a worker keeps its run through the back-off, for up to five minutes. So the run is suspected
if that code kills the worker. In a parallel branch, or once the run has started a child, the worker does so only
from the fourth failed attempt on, and in three back-offs of four, since a run that is kept lends its child no room under a limit.

In Go, the 30 s that code may take between steps count more slowly while goroutines wait for a processor. A deferred function that hangs as its run leaves the
worker is abandoned and logged. A worker abandons at most 512 such goroutines, and further ones keep their runs. In TypeScript, a
loop that never awaits stops the whole worker. That counts as its death: at once between steps, and after the time-out in a step.

## Types, blocked runs and forks

- A Go type that encodes itself is refused if writing back what it has read would leave something out. Go cannot see that through
  encryption, or through compression other than gzip and zlib.
- A TypeScript codec of your own must be able to encode a value as it has read it. Otherwise all of that value counts as unread.
- In a list, the stored form follows an item that you leave unchanged. If an edited or new item has the converted value, the write is
  refused. TypeScript and Python keep a time there too, unless two stored times are read as one. Another spelling of the same time
  or decimal, such as `"19.9"` for `"19.90"`, is not refused.
- The write is also refused if the result would not read as what you wrote, as when a type converts an amount with its unit and you
  change the amount. So is a swap with an idempotency key that would have to keep a stored form: use a transaction.

Change workers before the senders of signals, because a signal that a worker cannot decode is
set aside. If a worker with a higher version was lost with the run and may have read
that signal, the run is blocked until such a worker is back.

A run is blocked if it makes a value that cannot be stored whole. Examples are data in an unexported field that is not tagged `json:"-"`, in a field
whose name another hides, or beside an embedded type whose encoding it inherits.

A blocked run applies nothing more, and does not compensate. It counts as failing, and `keelson workflow describe` shows the
error. It is offered once to each of up to 64 workers, so it goes on as soon as one has mended code. It is also retried after a
second, and then less often, down to every five minutes. `keelson workflow resume` cuts that wait short. During such a retry, other
branches may take steps until the panic comes again. The run counts as failing until all its branches wait, or have run for five minutes.

A fork that copies a call, a child or a step with effects takes them over. It also takes over a source that has none, and whose
keys are in doubt. The source is terminated if it is paused, and no other
fork may copy such a step. The fork is refused if the source has begun to compensate. It waits for the children that it has
copied, whatever its own code would have named them, and gets a child's result even after that child's retention.

## Children

A fork of a child that does not take its place is adopted. That is a fork which copies no call, child or write, and so leaves its source paused, or the
fork of a child that has ended. The parent's `Wait` hears only of the source, but its cancel or termination reaches the fork, and its
compensations wait for the fork. If the parent has already failed, was canceled or is gone, or the child's branch has lost a race, the fork is paused before its first step and
says so. After a continue-as-new, any lost race of a branch with a child counts. Resume the fork if its effects are to stand by themselves. The same goes for a child whose start a recovery has taken from its parent.

`Wait` always means the run of its own `StartChild`, even in a fork of the parent. For that, a parent keeps its children's results
for as long as it is kept itself.

With the policy to use an existing run, a run could make its own parent its child, and each would wait for the other. Keelson
finds such circles in any partitions, and the wait fails with `invalid`. A run counts as a child from its start until either run
ends or the parent continues as new, whether or not it is waited for. If starts race, more than one wait in the circle may fail,
and not necessarily the last one.

## Limits and their room

- A parent that has made room and is still held after half a second goes on without room, so its time-out on a child strikes.
  It can decide a race that has begun, wait, end, and signal its children in a commit that does nothing else. At any other step, and
  at a sleep or a time-out within a branch, it waits for room. A branch's call or commit waits alone, while the other branches go on.
- After a recovery or a vouch, runs report the room that they have, and other room is free again after ten seconds without a report. So a popped
  job that takes longer comes on top, and so may work that got its room in the lost time.
  Set again any limit that was changed in the lost time.

A job gets its room under a limit before a consumer takes it. If nobody pops it for 5 s while others wait, it gives that room up
and stays ready. The next pop makes it ask for room again, so a pop that does not wait may find nothing. The first time that it
asks again, it goes ahead of other jobs with its key and priority. Jobs of a lower priority that the pop could take give their room back.

A consumer that pops by route, or in a transaction or a step, cannot take whichever job has the room. Its first job can therefore
wait about half a minute, after which a backlog that nobody pops gives up its room at once. Once such a consumer has finished a
job, and for as long as the limit has work, a job that no pop has asked for keeps its room for only 50 ms. If nobody takes it, a
backlog behind it becomes ready without room too, and asks for room as it is popped.

## JSON in Go

Go writes and reads JSON as `encoding/json` does, but uses that package's second version, and calls `MarshalJSONTo` and
`UnmarshalJSONFrom` if a type has them. It refuses a type that the two versions would treat differently, which is one with:

- a map whose keys are not strings, whole numbers or text marshalers;
- the tag option `case:` or `format:`, or `embed` on anything but a `keelson.Rest`;
- a tag name that `encoding/json` ignores, such as `€`.

## Damage, quarantine and dead nodes

A busy replica's newest writes are in the folder `log`, which all of a node's replicas share, so copy or put back only whole data
folders. A scrub mends damage in `log` from memory. If a node crashes, and then finds `log` damaged, missing or from another time,
it rebuilds every replica that was busy in the seconds before, unless the damage has surely missed all that the replica needs.
So one damaged write costs only the replicas that had a part in it, and a damaged `manifest` costs none, since it has a copy.
A partition with one replica needs a backup in place of that rebuild. A damaged `log` is kept as `damaged-log`, and earlier ones
as `damaged-log-1` and so on. The node never deletes those. You may, once all replicas are whole.

- Once a peer has applied the entry, a quarantined replica opens again by itself. So it does after 5 s if its node was killed and did not crash, and after five minutes, each
  only once. A partition's only replica is tried after 5 s in any case, and five more times after waits that double. If a sound
  replica stays quarantined, `keelson cluster reopen` opens it.
- A node whose disk has failed counts as silent. The node tests its disk whenever a replica has a problem, and the disk has failed
  if syncing a small file gives an error or takes over 10 s. A disk that is only full, or over a quota, has not failed, since
  moving its replicas could fill the next one.

The alert of two histories ends when the other nodes have the true layout, or have been silent for a minute. Until the wrong side is rebuilt, a machine that
reboots waits for the other side's nodes as if they were dead. It does not wait for a node whose folder is
from before any other node had joined. The command line asks a diverged node last, unless the others take over 2 s to answer.

## Rows, moves and splits

A node is short once 80% of its cores are in use, by anybody, or one read waits for its disk at all times. It finds that out within
a second, and stays so until 10 s have passed below 50% and a fifth of a read. If it is soon short again, it waits twice as long the
next time, up to five minutes. Only Linux tells a node the use of its cores.

`keelson_stretches_total` shows what happens. A leader counts the stretches that it has `given`, and those that were `voided`, as by a
split. A follower counts those that it has `taken`, has `executed` because the rows came late or found no room, and has `checked`.

A drain, a split or a change of the number of replicas waits until the group's replicas are well. A replica that holds it up for
`--replace-after`, and for at least 5 s, is rebuilt on another node. The time that it takes to copy the replica does not count.
The node that had it then gets replicas only as a last resort, until nothing has moved for three times `--replace-after`. Without
a spare node the operation waits, and names the replica.

After a split, the upper half pauses briefly, and starts with empty caches. Each half then deletes the other's rows in the background, which can
take as much disk again as the partition had, and goes at half the pace on a node that is short of cores. Until it has counted the other's runs and jobs, its counts say that they may be too
high.

## Garbage and overload

A node collects garbage when it has a third as much of that as of live data, and at least 128 MiB. One that would so collect more
often than every four seconds lets more gather, while its heap stays under 70% of its memory:

| memory | further garbage, at most |
|---|---|
| 512 MiB | none |
| 1 GiB | 192 MiB |
| 1.5 to 4 GiB | 384 MiB |
| more | 384 MiB for each 4 GiB |

A saturated leader also finishes runs before it starts others. Once its entries take 5 ms longer than its quickest, and its loop or its node's cores are full, it gives
workers more runs only while fewer than 512 steps wait for it or are about to come, or 20 for each millisecond that a commit takes if that is more.
The other runs and jobs wait in their lines, where priorities hold.

- A run takes none of that room while it makes an outside call, sleeps, or writes to another partition. One that computes or reads takes room for at most 500 ms.
- A leader that only waits for slow disks or links holds no run back.
- Workers that serve different workflows or queues take turns, and each kind gets a claim's worth of runs at least every 100 ms, or every second if it has a backlog.

The retries of outside calls come last, but get at least a fifth of the turns. When workers have no room for all ready runs, the
runs that a late timer or a retry has woken come last, but every fourth claim may take them.

## Backups in a store

Files go from the nodes through the command's memory, where their blocks are checked, and into objects of up to 8 MiB. Nothing is
written to the local disk. A file that one of the last eight backups has is neither fetched nor sent again.

Backups take turns between two **sides**, and share objects only within a side. The bucket makes the second side's copy of a file
itself, and the command reads that once to check it. So the store holds each file twice, and damage to one object spares every other
backup. As with folders, a partition is fetched whole if its follower has changed.

A repeat notices an object that is missing or was overwritten, and replaces it. It does not read the old objects, so run
`keelson backup verify` from time to time. If that finds damage, take a backup with `--full`: no later one builds on those before it.

## The shipper

| if | then |
|---|---|
| the store is slow, full, frozen or dead | The cluster goes on, and keeps nothing extra. The shipper logs the error, makes no marks, and catches up afterwards. |
| a partition has no leader | No mark is made until it has one. |
| a leader is slow to answer, as in an overload | Marks are missed. After two, the shipper lets the pause grow, to 0.8 s and a fifth of the time at most. |
| the shipper is killed | Start it again. It waits until its last mark is 12.5 s old, and goes on from there. |
| a second shipper starts | It fails, and names the first. If two start together, one fails. |
| the credentials are wrong, or the store is another cluster's | The shipper fails as it starts, and deletes nothing. |
| a leader changes, or a partition splits or moves | The archive follows. |
| the nodes have dropped log that was not shipped; or after a recovery, a vouch, or disks that were put back | That is a **gap**. The shipper takes a new base, and until that is whole, a restore gives the last mark before the gap, with a warning. Moving all of a partition's replicas between two marks can cause one too. |
| the format is raised | The marks go on, and the shipper takes a new base. Upgrade its program first. It needs this release on every node. |
| an object is missing or damaged | A restore that needs it names it, and founds nothing. Give an earlier `--at`, or with `--at` another base as `--backup N`. |

## Certificates and tokens

The files are PEM, in UTF-8 or, with a byte order mark, in UTF-16. Their lines may end in LF or CRLF.

The cluster keeps a SHA-256 of each token, and every node has them all. So a new token works at once on any node, and tokens are
checked while the directory is down. Only making, listing and revoking them need it. A node without `--certs` keeps tokens, but
asks for none.

- **A node that is down or cut off cannot confirm.** The command then names it and exits with 3, and can be repeated. That node
  accepts the token until it reaches any other node, which it tries every few seconds. A node that starts, even from an older copy
  of its disk, asks the directory for up to a second before it accepts any token. Meanwhile the nodes that have confirmed take no calls from it. So the token
  works only for partitions whose leader has not heard of the revocation, and for stale reads on nodes that have not.

## A raise

Each partition switches at one entry of its log, once all of its replicas have told the leader that they know the format. Each
replica then writes its state to disk, and drops the older log a minute later, so one that is still behind gets a snapshot. Upgrade an
archive's shipper before the raise, after which it takes a new base. If
a replica dies just before the switch, its partition waits ten seconds for it. Steps and messages from partitions that have
already switched wait too. All replicas drop their logs at about the same time, which may hold up requests,
so raise the format at a quiet hour.
