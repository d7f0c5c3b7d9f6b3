# The claim brings the key, and busy keys across zones

A booking's first step reads its truck, and that read was one of the round trips of a reservation. It was worse for a busy truck. A [turn](busy-keys.md) takes a round trip to
go to a worker and come back, so with 2 ms between zones a key can change workers about 400 times a second. `hot.json` wants one 1,500 times a second, and each entry's runs went to the next worker in line.

## What is built

1. **The worker learns which keys a first step reads**, as patterns of the run's route or id, and names them in its claims. The leader sends the values with the runs.
2. **Every key that will be swapped comes with a turn**, busy or not. The leader forgets the key when the swap is applied, unless somebody has met it there.
3. **A worker that has the turn keeps it** while nobody else waits. The leader cannot know what swaps that it has not seen will leave, so it says only which turn the new one follows, and the worker goes on from its own last swap.
4. **Favorites.** While runs often find their key's turn out, a worker that is given runs stays first in line for 50 ms. That serves second legs too: they then come from one or two workers for each partition, however many there are in all.

The first three are one line of readers in the client (`driver/turn.go`), which takes the place of the one that shared a turn. The fourth is a new mechanism. None of them changes what the log does.
[The protocol](../../docs/protocol.md#5-transactions) has the rules.

## Learning, or a hint

A hint in the push would be logged and stored with every job, and the sender would have to know the workflow's code. One in the registration is an option that must be found, and kept right as the code changes, in
each SDK. Either would put the same keys into the same answers as learning does, so we did not build them. Learning needs no API, and stops by itself. It misses a worker's first few runs, keys whose names come from the input,
and resumed runs that go on at many different steps.

`lone.json`, cut to 14 s, on 3 nodes and one partition. The p50 in ms, with round trips of 20 ms, one run each:

| | without | with |
|---|---|---|
| direct links | 106.0 | 85.5 |
| one connection | 116.2 | 95.2 |

With 3 nodes many clients' gateway is the leader, so the second row is better than a large cluster's.

## The rivals

`44c91cf` has them, under a linker flag. Eight cores cannot carry these files, so **time is slowed fivefold**: a round trip between zones is 10 ms, a sync 5, the rates are a fifth, and the interval between entries and a favorite's time are five
times as long. A step is then healthy up to 125 ms. There are 3 nodes, phases of 4 and 8 or 10 s, and waits of 1 to 2 s. The host was shared, and in the worse runs the generator itself lagged by 2 to 9 ms at the p99. Every audit passed.

*Like zones.json*: one partition, whose busiest truck is wanted about as often as at the peak, and 4 workers that are not told their zones. Time to reserve in ms, and the reservations that lost a conflict, of about 6,000. Two rounds at `71c8219`:

| | p99 | p99.9 | conflicts |
|---|---|---|---|
| nothing is prefetched | 84, 98 | 121, 133 | 37, 40 |
| a turn only for a key that has seen a conflict, if it is free | 72, 83 | 104, 110 | 38, 40 |
| a turn for every key, if it is free | 88, 87 | 101, 96 | 3, 3 |
| and a worker keeps its turn | 90, 87 | 100, 95 | 2, 3 |
| **and favorites** | 75, 79 | 86, 85 | 2, 2 |

The p99s of the last four are within the noise: the third and fourth met a busier host. Turns for every key stay because they take away the conflicts, which make the p99.9.
The p50 is no better with favorites, and in an earlier round it was 59 against 54 to 57. We think that near workers, whose claims come back sooner, otherwise get more than their share.

*hot.json*: 5 partitions and 32 workers that are not told their zones, so that [the preference for near workers](../../docs/protocol.md#7-workers) does not help. p99 in ms:

| the truck's rate, in real time | | time to reserve | `reserve` | `second_leg` | `announce` |
|---|---|---|---|---|---|
| 1,500 | without favorites | 158, 94 | 119, 64 | 167, 110 | 120, 88 |
| | **with**, in turn with those | 119, 97 | 76, 68 | 142, 115 | 109, 89 |
| | **with**, at `71c8219` | 90, 93 | 58, 63 | 110, 108 | 88, 89 |
| 5,000 | without favorites | 289, 200 | 264, 167 | 268, 207 | 115, 99 |
| | **with**, in turn with those | 127, 159 | 93, 120 | 139, 156 | 99, 110 |
| | **with**, at `71c8219` | 108, 104 | 78, 76 | 125, 119 | 94, 89 |

In an earlier round at 5,000, the time to reserve was 412 with nothing prefetched, and 336 and 350 for the two rivals that send only a free turn.

When workers know their zones, near ones get most of the first legs, and a turn is cheap without any of this. `second_leg` was then 90 and 87 with 4 workers, 100 and 142 with 32, and 93 and 134 with 32 at 5,000. With nothing prefetched it was 124, 128 and 123, on
a host as busy as in the second of those rounds.

## In real time

On loopback, with one partition at 2,400 bookings a second, three rounds before `71c8219`. The p50 was 5.0, 4.7 and 4.9 against 5.4, 5.3 and 5.3 with nothing prefetched, and the p99 8.8, 8.6 and 8.9 against 9.2, 10.8 and 10.2.
Workers took 6% less CPU, and nodes the same. Reads for a turn fell from about 19,900 to 1,350, and conflicts from about 20 to at most 1. Without favorites the p50 was 5.6, 4.4 and 4.6, so since then runs that meet within one claim do not count towards them.
Three rounds after that met a host so busy that the generator lagged by 4 to 13 ms. Their p99s were 65, 63 and 145, against 60, 146 and 206.

**`hot.json` in zones is not healthy on 32 cores**, with all 15 nodes on the one machine. At `7383502`, which still had the first fault that is listed below, and with 4 workers, the time to reserve had a p99 of 32 to 39 and `reserve` one of 17 to 21. But `second_leg` had 35 to 42, and `announce`, which touches no key,
29 to 33, against a limit of 25. With 32 workers the machine was overloaded. A step in another partition is four round trips and two syncs. A second leg on a busy key is two round trips more, and its wait for the turn: it reads once to learn that the key
is busy, and asks for its turn only when home has opened its visit. A worker that remembered busy keys could save the first of those. That is not built.

## What failed

- **A favorite that ran out of claims lost its place** (`4a796dc`). A worker needs a claim for each entry in a commit and a round trip. That came to about nine in slowed time, with the interval not yet slowed, and it had eight. So the favorite changed every few entries, and at 5,000 the p99 was 297, as bad as without. Now it keeps its place, the next
  in line joins it, and a Go worker parks up to 16.
- **A favorite whose time was over was chosen again**, since its claim was still at the front. Its claims now go to the back.
- **A step that was stuck with a turn kept its client's other readers out for ever**, in the first version of the new line. The next turn now ends the wait for it.
- We first meant to use a prefetched value only if the client had heard of no later entry. A busy worker hears of one every millisecond, so the index is kept for each key instead, by a hash.

Sending each *run* to the worker that has its key was not built. It needs several claims in every entry and a preference in the log, and second legs would have to change workers in the middle of a run.
