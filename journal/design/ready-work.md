# Where ready work waits

Queues' jobs and workflows' runs need the same thing: an order with strict priorities, in which one tenant's
backlog of 500,000 does not starve another's single job. It has to live in the store, since a backlog may not
fit in memory, and it is on the path of every booking. `internal/core/view/ready` is that one index.

## The design

Each item gets a **turn**: one more than the later of the turn being served and its fairness key's last turn
(start-time fair queueing, with every item the same size). Rows sort by priority, turn and arrival, and taking is a
scan from the front. A key with a backlog reaches far ahead. A newcomer steps in at the next turn, and has no credit
for the time it was away. The other common way, a ring of keys with a list for each, would rewrite the ring's
links at each take and need a seek for each item. It was not built.

A small head row holds, for each priority in use, a count and the place of the last item taken. So the length
of a line is one read, which the leader does whenever it thinks of waking a poll, and a scan starts beyond the taken
rows and stops at the last live one. A fairness key has a row only while it has items, the empty key has none, and
an empty line has no rows at all. A level that comes back to life starts above all its earlier turns.

## What it costs

All on a very busy 32-core machine, 2027-01-04, on real files, without the flushes. Read them as ratios.

`go test ./internal/core/view/ready -run '^$' -bench . -benchtime 200000x`: µs to add one item and take one, two runs each,
alternating with a variant whose scans start at the beginning of the priority (a one-line change, not committed).

| backlog on disk | fairness keys | as built | without the remembered place |
|---|---|---|---|
| none | none | 1.8, 1.6 | 1.9, 1.4 |
| none | 1,000 | 2.2, 2.5 | 2.5, 2.0 |
| 500,000 | none | 3.9, 3.8 | 4.8, 3.9 |
| 500,000 | 1,000 | 5.4, 4.4 | 6.1, 5.0 |

**A wrong guess.** I added the remembered place believing that without it a take would walk over every row already
taken. The variant is only 2 to 22% slower, since the store has meanwhile learned to jump over ranges of deleted rows
([view-storage.md](view-storage.md)). The place stays: its turn is needed for fairness anyway, and it does not depend on
what the store happens to remember.

## Popping by route

A pop inside a transaction may take only jobs of the transaction's route. Filtering the queue's line would be
unbounded work, so a job also stands in a second line, of its route alone, with the same rules, and leaves both together.
That is not free. `BenchmarkApply` in `internal/core/view`, µs for a job's push, pop and ack with their sessions, three runs:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| in both lines | 11.9 | 15.9 | 15.1 |
| in the queue's line only | 9.4 | 12.4 | 11.4 |
| in the queue's line only, 1,000 fairness keys | 9.6 | 14.1 | 14.6 |

The second line adds about 30%. A job with a run id is there to become a workflow, so it skips the second line unless its
push names the route too.

## Limits

- Fairness is by count, not by cost, and within one partition.
- An item that is removed out of turn, as by a pop through the other line, does not give its key the turn back, and does
  not move the turn being served. If a queue is mostly popped by route, then in its own line a new key may go ahead of an
  old one for a while.
- A key's first item can be passed twice by each other key: once in the turn being served, and once in its own.
  `TestLineAgainstModel` checks that bound, with one more for each removal.
