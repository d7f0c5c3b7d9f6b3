# Full disks

A list said which commands add data, and a nearly full disk refused those. Each new feature missed the list. Independent tests filled disks
to their last byte with a bulk signal, with the console's actions by uid and with new consumer groups, and replicas then stayed down.

## The rule

Each piece of work *bears* some shortage, and by default none. So what nobody has thought of is refused, and fills no disk.

| shortage | free, of the headroom | what is left |
|---|---|---|
| mild | five eighths or more | *leeway*, for work that has begun: claims, small results, and data that is on its way |
| severe | a quarter or more | room for timers and small writes, such as pauses and releases |
| total | less | the *reserve*, for deletions, renewals, and what must come before a deletion: pops, cancels, terminations and the timers of jobs |

Three things keep a mistake in that table from filling a disk.

- **Size.** Work that brings over 1 KiB needs leeway, unless it leads to a deletion. Then it is only paced.
- **Pace.** The views count the bytes that each entry writes, whatever has written them. A leader may write its share of an eighth of the headroom
  in a second, and then refuses requests and holds deadlines until it is back in step. An entry's commands and timers get 256 KiB of work, and not 16 MiB.
  In a total shortage the pace is a 128th of what is free, down to a 32nd of the headroom. Only small erasures, acks, renewals and repeats are not paced.
  Timers, polls, deletes of keys and other requests each have that pace to themselves. An ack gives its job's bytes back to that of polls.
  Deletes may take a quarter of what is free in a second, counted with their log, until a 32nd of the headroom is left.
- **The disk itself.** The shortage is measured, so all but the last row's work ends at a quarter of the headroom, however small each write is.

The leader judges requests before it logs them, in any format. Deadlines come unasked, so from format 14 on the entry carries the shortage.
In a total one they stay on the agenda, and a second scan steps over them to the expiry of keys and to bulk actions, which rest by themselves if they must wait.
A third finds the timers of jobs, in the entries that are within the pace. The leader looks for room five times a second, and logs nothing for that.

## What else was weighed

None of these was built.

| option | why not |
|---|---|
| Judge by bytes alone, with no table | A put of ten bytes adds less than a termination or a pop, and the manual refuses the one and serves the others. |
| Apply each item, and undo it if the state has grown | Refused writes would go through the log of the full disk. And net growth misses the cost: a row that is written again takes room until a compaction. |
| Move each deadline that does not fit to a later time | A row remembers its own time, and a million timers would be written again at each try. |
| Bytes of leeway for each leader, as before | Each new leader had a new share, and nothing ended it as the disk went on filling. |

## Wrong guesses

- Repeats and deletions were not paced at first, since they add no rows. But large ones fill the log, so those now wait their turn too.
- Work could at first run two seconds ahead of the pace, which is all of the last quarter. It is now 0.6 s at most.
- Pops, cancels and terminations ended at a quarter of the headroom, and keys and uids counted as data. Then a queue that had filled the disk could never be
  worked off. Whatever leads to a deletion may be slow, but must be served: see [TH1](../bugs/TH1-a-queue-could-not-be-worked-off.md).
- All work shared one debt, with a longer lead for what is more urgent. But one large request overshoots any lead: see [TO1 to TO3](../bugs/TO1-TO3-one-kind-of-work-kept-out-another.md).
- Deletes at the common pace of a total shortage came to 43 a second in a test, since the log counts too. So they have a faster one.
- Pops were then paced by all that they write. But a pop's reply is kept with its payloads until the client has it, so a consumer got four jobs of 30 KB a second.
- An entry every 400 ms asked whether held timers could go on, which seemed to cost nothing. It [filled the disk](../bugs/TH2-held-timers-filled-the-disk.md) of an idle node.
- A large order of a bulk action was refused in a severe shortage. The action then stayed half begun, and held up its channel. Only its start is judged by size now.
- A test's nearly full node lost 36 MiB with hardly any data. That was its logs growing, most likely the shared one, which takes up to a quarter of the headroom once, and is not paced.

## Cost

These are instructions under cachegrind, as the difference between a long and a short run, twice each.

| | before | after |
|---|---|---|
| A put through a lone leader in memory, from its encoding to its answer | 51,678 and 51,687 | 51,695 and 51,722 |
| 16 bookings of `BenchmarkBooking`, in millions | 6.44 and 6.46 | 6.30 and 6.41 |

Below five eighths of the headroom, workers get no runs, so a cancel is recorded and its run ends only later. A client may have one more room of requests under way.

## What is left

Each bulk action keeps a row in every partition, and each idempotency key keeps a reply. Those that lead to a deletion are served in any shortage, so a flood
of them with new ids still adds up, and the pace only makes that take minutes. The shared log grows to its full size in any shortage.
Chores are never held back. `TestNoWorkFillsANearlyFullDisk` sends every kind of effect but the answer to an update. In 24 seeds it had rows of 20 tables come due,
and none of those that need a recovery or a bug.
