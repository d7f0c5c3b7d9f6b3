# Deleting runs, and erasing records

**Problem.** A freight marketplace, built as a new user would, could not erase a shipper. Ended runs kept its address, and emptying its
stream by retention stopped a consumer group. A disk that was full of ended runs could not be freed, since a lower retention holds only for later runs.

## Runs

A deletion is a bulk action, which already survives crashes and splits. It ends retention early through `run.remove`, and adds no state to a run.

| trap | what is done |
|---|---|
| `expireListed` deletes by id without reading, so a deleted run's chore would remove the next run with its id. | The chore goes with the run. |
| Replaced runs are in no index of a search. | They have one of their own, by tag, which the action walks after its search. At first it walked all of `PastRuns`: [what that cost](../bugs/deleting-under-test.md). |
| A replaced run's chore may have been put off to a time that its row lacks. | It stays, and finds no row. |
| With the id free and an older run kept, a start that is repeated after a recovery can get that one's uid. | `keepAsPast` removes the older twin. To avoid the uid would cost each new id a read. |
| A scope's order or a parent's message finds its run through an ended row. | Refused, as retention waits. |
| The next run with an id, and late followers, learn of stray calls and unsent messages from the ended row. | Refused until those are over. |
| The row is the only mark of an owed compensation that a search finds. | Refused, unless the filter asks for such runs. |
| Followers that have yet to be told of the end | Nothing: messages and `Endings` have their own copies. |
| Unread signals | Nothing: the run's end has made dead letters of them. |
| Answers to updates | They stay for the retention of idempotency keys. To delete them would let a repeated update apply twice. |

A live run that matches is counted as refused, and not passed over. Whoever erases a customer must learn that something is left.

**The order goes straight to each partition.** Partitions pass a bulk action on through their outboxes, and on a nearly full disk a message
waits behind the first that carries data. So the SDK also sends a deletion to each partition, with the time at which slot 0 began it.
Orders were already safe to repeat. This was found by reading, and not by a failure.

## Records

`Erase` raises `First`, and notes `ErasedBelow`. The existing trim deletes the rows.

The first plan was that a read from an erased offset simply begins later, which needs nothing of any SDK. But the guide's handler that books
exactly once catches up at a gap by reading from its saved offset, and would then have recursed for ever. And a reader would skip records without a word.
So the read fails as `truncated` with `erased`, and groups go on. The price is that a group of an older SDK stops, as it does after retention.

## Full disks

Three nodes as processes on four shared cores, each on a tmpfs of 300 MiB, with three partitions. 64 writers went on until all had been refused for 15 s.
The time runs from the call until a quarter as much as was deleted has been written again. Each figure is from one run.

| filled with | deleted | the usual collector | hurried while the disk is nearly full |
|---|---|---|---|
| 31,000 runs of 4 kB, whose steps send writes to other partitions | 90% | 100 s | 25 s |
| 35,000 records of 4 kB in 100 streams | 90 streams | 99 s | 7 s |
| 33,000 runs of 4 kB | 40%, evenly spread | still full after 130 s | 19 s |
| the same | 15% | not run | 32 s |
| 301,000 runs of 100 bytes, on 150 MiB, beside other tests | 50%, evenly spread | not run | 104 s |

The usual collector comes after a minute, and rewrites a file only once most of it is dead. On a nearly full disk it comes every two seconds,
does not rest, and takes a file of which an eighth is dead (`store/cramped.go`). A node's stores make one such copy at a time, since each needs room.
In the last case the deletion itself took 75 s at the default rate, and first used 15 MiB more. The disks had room again after about 50 s.
Less than an eighth of each file frees nothing. This does not mend OY3, which is about values of keys, or DK3, where the replicas no longer open.

## Cost

The same nodes on an ordinary disk, with a rate that does not bind. Milliseconds from the call to the end, in one run each. HTTP and the command line start a process for each request.

| | Go | TypeScript | Python | HTTP | command line |
|---|---|---|---|---|---|
| delete 2,000 runs | 95 | 105 | 101 | 168 | 127 |
| delete 20,000 runs | 779 | 664 | 589 | 727 | 709 |
| erase 20,000 records | 1 | 23 | 1 | 22 | 43 |
| erase 200,000 records | 1 | 3 | 3 | 31 | 24 |

An erasure's rows go afterwards, 128 at a time.

A deletion of 20,000 runs beside a writer, through a split and a kill of each node, counted exactly 20,000. A restore from before it brought them all back, and kept earlier deletions.
`TestDeletions` has the fuzzer delete and erase amid restarts, splits and recoveries from old copies.

## Not built

No time bounds how long erased bytes stay in files and logs, and [the guide](../../docs/guides/deleting.md#removing-the-bytes) says so, with the steps that remove them. A bound needs a rewrite of every segment that has a deleted row,
a compaction of the other tables, and a cut of the log.
