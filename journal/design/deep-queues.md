# Draining a deep queue

At `3eb67e4f`, a queue of 5 million jobs with 30,000 fairness keys drained at 6,300 jobs a second, a sixth of the rate at which it filled.
Reads by key in `ready.Line.Remove` were 80% of the loop's time.

We guessed that the fronts of lines were to blame. Loading those in batches gained nothing. **The cause was the route.** An SDK gives each job a random
one, and a job stands in its route's line too. So each had a line of its own, with a head, an item and a share at random places, and a pop read all three.

## The design

- **A lone job has one row in place of its route's line** (`queue/route.go`). The table of heads then has only routes that are shared, so its filter tells from
  memory that a job is lone, and the row is deleted unread. A second job, or a pop by that route, first turns the row into the line that it stood for.
  No reply changes. With each such row expanded, 80 seeds of the fuzzer agreed with the earlier views on all replies and rows.
- **Lookouts name rows ahead** (`state/lookout.go`). One goes 512 to 1,024 items ahead of a line's takers, and names their jobs, payloads, runs and shares to be fetched
  off the loop. One goes 250 ms ahead of each agenda, and each late flow has its own. They also have the next stretch of their own index fetched.

## What each change gains

`BenchmarkDrain` pops and acks 200,000 of a million jobs. Each figure is one run, on three shared cores.

| | µs for a push | for a pop and its ack | the same in a short queue |
|---|---|---|---|
| rows | 13.5 | 76 | 5.6 |
| [sequences](sequences.md), with fronts in batches | 13.7 | 74 | 6.0 |
| and lone jobs and lookouts, which were not measured apart | 11.0 | 14 | 4.9 |

Then one real node held 10 million jobs of 16 bytes, in 2.1 GB, and shared those cores with 2,048 consumers. Each row is one fill, and three stretches of its drain.

| | jobs a second |
|---|---|
| a queue of 100,000, before the first fill | 35,200, 35,900 and 37,800 |
| the same before the second | 35,700, 23,100 and 11,900 |
| 10 million | 21,500, 20,200 and 16,100 |
| once deletions were undone without a read, and fetches kept their iterators | 33,500, 39,900 and 36,900 |

So it drains at 0.9 of the best short rate or more, and fills at 64,000 to 69,000. The consumers take as much CPU as the node, which flatters that ratio: the loop alone
takes about three times as long for a deep job. Only the first 1.5 million were drained, and nothing kept the files out of the system's cache.

## Options that were only reasoned about

- **Fetching the route's three rows ahead** takes two stages, since only the job's row has its route. It would leave four reads for each job, and their compactions.
- **Ordering a route by the queue's own turns** needs no line at all, but a key with a backlog on other routes would then wait on this one.

## What is left

- Jobs that format 5 has pushed keep their lines, and drain with those reads on the loop.
- A route that very many jobs share has a deep line of its own. A pop of the whole queue reads that line's rows on the loop.
  With fairness keys, **that has become slower**: among 400,000 jobs on 16 routes (`-routes 16`), a pop and its ack took 59 to 74 µs in four runs, against 41 to 53 in turn.
  Sequences alone took 60 and 62, against 50. The profiles have the same shape, and we did not find the cause. A search for a key's next item that loads
  no batch was in three of those runs, gained nothing, and was dropped. Without fairness keys, the same queue went from 23 µs to 14 in one run.
- The first pop after a restart reads its jobs on the loop.
