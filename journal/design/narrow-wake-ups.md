# Narrow wake-ups

Each job woke every idle consumer, and each of them logged a pop. Each write woke every watch of its namespace, and each of those
scanned the change log.

The figures are from `bin/stress`, with three nodes and all clients on three cores of a crowded machine. **Each is one run**, so
trust the counts, and read the times as rough. "Before" is `6c4d42c2`. The host stole under 2%, unless a row says more. A first
run of the new consumers lost 8%, and had 2.87 commands and a p99 of 202 ms.

## First, the checks

A lost wake-up only makes a request wait until its deadline, so no check saw one.

- At each tick, the simulator has a replica ask its views anew for every parked query and pop (`Partition.Unserved`). Only counts may
  have an answer, and one of those must be told within 20 ticks.
- The fuzzer keeps queries parked on its twin, and asks the other replica after every entry.
- Planted bugs lose the wake-ups of a change, a record, a job, a split, a stretch of rows and a deposed leader, and the simulator
  catches each. A late consumer that is never replaced shows only rarely there: one hunt missed it in about ten seeds, and a later one
  caught it at its sixth. So a test of the partition stands for that.

Writing the check for pops showed a small bug: a poll that was turned away, or left out and withdrawn, kept those behind it parked.

That check first trusted a queue's count, and failed about one seed in twelve with tight limits. In the two that were traced, a split was still being swept, and the count had
only the other half's jobs: the pop had been logged, had found nothing, and was rightly parked. During a sweep the check therefore
looks for a row of the partition's own. Format 5's views cannot, so their pops go unchecked until the sweep ends.

## Consumers

A leader tells as many counts as it has ready jobs, less those whose pops it expects (`partition/offers.go`). The floor is three
commands: a push, a pop and an ack. A pop that takes two jobs goes below it.

| `stress consumers --partitions 12`, 500 jobs a second | commands a job | delivery, p50 and p99 in ms |
|---|---|---|
| 1,000 idle consumers, before | 15.6 | 355, 921 |
| after | 2.96 | 6.5, 23 |
| after, drawn by lot (`e8a2ad09`) | 2.97 | 6.5, 24 |
| after, with the earlier SDK | 2.95 | 6.8, 21 |
| 10 consumers, before | 7.8 | 9.8, 35 |
| after | 2.94 | 8.5, 29 |
| 1,000 of which half are full (`--concurrency 1 --busy 1s`), nodes of before | 9.8 | 193, 714 |
| told in the order of their coming | 3.01 | 394, 890 |
| drawn by lot | 2.92 | 57, 310 |

The other "after" rows are from before the lots. The last three rows filled the cores.

- **The prototype** told one more every 100 ms, and had 3.3 commands. A thousand frozen consumers would then hold a job for 100 s.
  So each that is late is replaced by two, which passes them in ten rounds.
- **A fixed patience** would bring the herd back for far consumers, or under load. It is three times what pops usually take in that
  line, from 20 to 250 ms.
- **A full consumer** still has counts parked in all other partitions. Its driver declines after 2 ms, by counting again, but only
  if the answer says that others wait. With a backlog nobody waits, and what a count has found is kept as before.
- **First come, first served was my wrong guess.** A consumer parks at all partitions at once, so their lines have the same order.
  Each partition then had to pass all consumers that the other eleven had just made busy.

## Watches

`state.Watches` has each watched key and prefix, with the versions of its last four changes. A write costs one look-up for its key, and
one for each length of prefix that is watched in its namespace. With no watches it costs a comparison. A watch reads the log only from
its first unseen change to its last.

| `stress watch`, 10,000 prefixes, 2,000 puts a second | delivery, p50 and p99 in ms | nodes' µs for a put that nobody watches, and for one before any watch |
|---|---|---|
| before | 13,800, 25,000; a tenth never came | 1,041, 628 |
| after (3 to 6% stolen) | 6.3, 23 | 665, 444 in a disturbed phase |
| after, for 33 s, in which waits end and begin again (`e8a2ad09`; the timed phase lost 3.7%) | 4.3, 35 | 661, 634 |
| with a leader killed, without listings | 5.1, 31,000; 4% never came | |
| with listings | 3.8, 1,334 | |

- **The prototype** gave a topic to each prefix that ends in a slash, and had a p99 of 13 to 19 ms. Every put paid for those hashes, and
  watches of `user1`, `user2` and so on would still have shared one.
- **A parked watch no longer moves with each write.** So it looks again within an eighth of the window, and is told its position if
  that has moved. Those times are scattered.
- **A new leader knows nothing of the watches**, which all come from up to 30 s ago. The first to read a stretch in vain leaves a sorted
  listing of its keys. A longer gap than fits is still read by each watch. At first a replica could keep 8 MiB of those, or about 200,000 keys,
  beside all budgets and with a whole page on top. They now borrow up to half of its objects' room: 24 MiB for a node of 4 GiB, or some 45,000 keys for each of 13 replicas.
- The listings, and the bound of four changes, were [later replaced](watches-share-their-reading.md).
- A follower that takes rows learns only which namespaces have changed, and wakes all their watches.
