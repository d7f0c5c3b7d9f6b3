# A cheap backlog

Once jobs wait longer than a flush, their signals come before their runs. Each booking then wrote more rows, and read them back, partly on the loop. So a
cluster that was behind was slower than one that was not, and stayed behind. [The prototype](cold-prototype.md) has the first figures.

## The floor

Jobs leave in the order of their line, and signals name ids, so a waiting booking needs three rows: its job, its ticket, and a placeholder with its signal.
Its end writes three more, as without a backlog. Jobs and tickets lie in order, and share blocks. So the floor is **6 rows written, 2 deleted and one read at
random, with none on the loop.**

## What was built

- **A lone signal lies in its run's row** (format 13), if it has at most 512 bytes, no start and no update. It gets its row when a second one comes or the mailbox is closed,
  so all other code still sees only rows. A mailbox with rows is read ahead when its run is claimed.
- **A job's ticket names its run** (format 13), so the line's lookout wants both at once.
- **A push wants its run** before its entry is applied, since a waiting claim is in the same entry. The loop used to overtake that fetch, and both read.
- **A row that a sequence has in memory is not fetched.**
- **Excerpts.** A fetch copies the next rows of an agenda or a line from the files, and steps over the deleted ones. The store's scans take them in place of Pebble.
  The end of a flush merges its rows into them, or the loop would read each new file's blocks. A lookout never waits for one: if it did, a wave that has overtaken its
  excerpts would have no runs fetched at all.
- **A line's lookout follows its pace**, with 64 to 512 rows in a batch, and rows that have been read are the first to leave the fetched ones. A slow line used to outlast
  what was fetched for it.
- **A reply on disk is wanted** for a command or a poll that comes out of order, and so are the runs of a lease that has ended.
- **A fetched row that is wanted again stays** as long as a new one. This and the last change were not measured by themselves.

## What each gains by itself

`backlog_test.go` in `view/workflow` has 8,000 bookings, a flush every second, and an emptied row cache. It counts the gets and scans that go to the files, whatever the
block cache has, so no noise moves it. Each change moves a counter of its own, and the figures are from one run with none of them and one with all.

| for a booking | before | after | by |
|---|---|---|---|
| signals: rows written, deleted | 1, 1 | 0, 0 | the lone signal |
| signals: gets and scans on the loop | 1, 1 | 0, 0 | the lone signal |
| a job's run: gets on the loop | 1.0 | 0.004 | the ticket |
| jobs fetched with no backlog | 0.99 | 0 | the sequence's memory |
| deadlines: scans on the loop | 0.053 | 0.0001 | excerpts |
| tickets: scans on the loop | 0.0068 | 0.0005 | excerpts |
| runs of timers and of the woken line: gets on the loop | 0.092 | 0.008 | the pace and the order of leaving, not measured apart |
| **all of a backlog: rows written, deleted** | 9.2, 5.2 | 8.2, 4.2 | |
| **all of a backlog: gets and scans on the loop** | 3.0 | 0.013 | |

The push's fetch is in vain if the job then waits. That is 0.75 for a booking in this test, whose store has no filter of ids yet, and one for each false positive with a filter.

The simulator's stores have 8 KiB for excerpts. It caught excerpts that miss a flush, and a closed mailbox that forgets its lone signal, each on all of its first four seeds.

## On real nodes

These figures are from before [entries waited for their claims' rows](#the-rows-of-claims). `cold-stall.json` was scaled to a sixteenth of its rates, with 100,000 sleepers and `caches_shared_by` 60.
`90f9a6f2` and the new build ran side by side on the same four cores, once. The machine's load was over 100 and 28% of it was stolen, so by our rules the run must be repeated,
and its times say nothing. Both passed their audits, and neither recovered while the load lasted. The new build also had the window of steps and the collector's share, but no shelf.

| | before | after |
|---|---|---|
| undisturbed: reads a second on the worst loop | 22 | 6 |
| undisturbed: vain fetches for a new booking | 1.88 | 0.49 |
| during the pause: reads a second on the worst loop | 88 | 20 |
| after it: reads a second on the worst loop | 170 | 141 |
| after it: vain fetches for a new booking | 3.5 | 5.2 |

A build that noted the stack of each read on a loop showed what is left, the largest first.

1. **A claim of hundreds comes after a lull**, or several entries are applied before any fetch ends. The loop then overtakes the lookout, and reads 64 rows at a time. The next section cures that.
2. **A held run leaves a tiny cache** between the look at its entry and its step, or before its claim's reply is completed.
3. **A reply's row is looked for** after its session has been written back, which may come after the look at its entry.

A fetch for a pop also brings no order key's row.

## The rows of claims

**An entry with pops or claims is looked at a second time, when its turn has come.** The state is then the one that it will meet, so the first items of its lines are what it will
take, through all priorities. It waits for their rows, once. The limits of its takers are added up for each line, to 2,048 items in all. Counting what earlier entries will take
would let the fetch begin sooner, but is a guess, and was not built: the lookouts already cover a line that moves evenly. While a store is cold, this costs a second decoding of those
commands, and a second look at the items that they take.

**Four fifths of the vain fetches were for payloads that have no row.** A ticket's size counts the job's names, so a payload a little under 512 bytes seemed to be over. From format 13 the
ticket says that its payload is inline. A build that noted the stack of each wanted row showed this. The benchmark did not, since it lists the tables by their bytes.

Each row is one run of `cold-stall.json`, scaled and shortened, on four cores of a machine whose load was 90 to 150. All passed their audits. **Their times say nothing, and recovery within 60 s is not shown.**

| | reads a second on the worst loop after the pause | vain fetches for a booking: undisturbed, after the pause |
|---|---|---|
| a quarter, at `68867c17` | 82 | 0.39, 0.64 |
| a quarter, with the second look only | 8 | 0.40, 0.43 |
| an eighth, at `df598fd1` | 60 | 0.22, 2.6 |
| an eighth, beside that, with both changes | 24 | 0.00, 3.4 |
| a quarter, at `e2784c26`, twice | 26 and 8 | 0.35 and 0.00, 0.50 and 0.24 |

In the two of an eighth, a quarter of the CPU was stolen and both collapsed, so their figure after the pause is divided by the few bookings that were taken. The first at `e2784c26` had 10% stolen,
and a p99 of 1 s a minute after the pause. In the second, most of the vain fetches that were left were the followers', even of rows that commands name. Probably they had looked at entries whose [rows](rows.md) they then took.

With no noise, claims that no lookout has seen cost the loop 1.04 gets of runs and 1.04 of jobs for a booking before, and none after.

## Not built

| option | why not |
|---|---|
| The job's row leads to its run when its fetch ends, as in the prototype | It needs no format, but takes two fetches in a row, and calls back into the views between entries. |
| A lone signal keeps its row, and is read by key, as in the prototype | It saves the scan, but neither the write nor the read, and had to guess the signal's name. |
| No follower row for an item without a fairness key | It is one blind write and one deletion. Without it, a key that comes later could leave the others behind a gap that no bounded scan closes. |
| No chore for a placeholder whose job waits | The same cost. A signal does not know of the job, and one that is never read must become a dead letter. |
| Jobs from excerpts | Priorities, fairness and other queues scatter a line's jobs. Those that are neighbours share blocks anyway. |
| Reading ahead the replies that a client's late acknowledgement deletes | The entry would wait behind the ranges of streams' readers. |
