# The keys of a start that is sent again

**The problem.** A run's keys came from its request's session and number. The runbook has operators send lost requests again, which are
new requests, so a booking that had charged before a restore charged again under a new key.

Two things are wanted: a lost start gets its old keys, and no two runs share any. **Both cannot always be had with bounded memory.**
The first start knows of no loss, so its keys must stay the same over any time that may be lost. A key that is used again after its
retention looks just like a new one, so its keys must change with time.

| option | a lost start | a key that is used again | cost |
|---|---|---|---|
| From the key alone, or with the request's hash. | Always the same keys. | The same keys, so a monthly charge under one key is dropped. | None. |
| The same, and a row for each forgotten key. | The same keys. | New ones, for as long as the row is kept. | At 10,000 keyed pushes a second and 30 days, over a terabyte. |
| Pause every keyed start until the release. | Paused. | New keys. | An operator asks the service about each. |
| **From the key and its period, which is a day, or a shorter retention.** | The same keys, or a pause if a period has ended meanwhile. | New keys. | One hash for each keyed start. |

These were reasoned, and only the last was built. A loss of 30 s that is mended in an hour meets the end of a day's period once in 24 times.
A period that ends at another time for each key would pause a share of the runs after every loss, so all end together.

A run with old keys may take another path, so it is in doubt like any that was under way. Nothing tells a repeat from a new request. So all keyed
starts are in doubt until the release, which the runbook has after the repeats. The release frees them, unless their period is in doubt too.

## A run with an id

Its keys come from whichever request starts it, and the lost history may have had another first (TP2).

| option | why not |
|---|---|
| Keys from the id and the period. | A deleted run's keys would go to the next with its id, as in TJ1. |
| **Hold the run until the release, and pause it if two keys have come for its id by then.** | Chosen for starts and pushes. It trusts that the first request is among those sent again. Each id needs a row, which is kept for a year once it has had two keys, since a job may wait. |
| Pause every such run as "may be new". | Built, and taken back. Each keyed booking between a loss and its release stayed paused, and `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack` failed. |
| **Pause it if a signal starts it.** | Chosen, since a run's signals have many keys by design. |

The first was only reasoned.

## Wrong guesses

An independent test of these changes found each.

- The job's number was kept out of a run's incarnation, but a call's key has the run's id too, which had that number. The tests had compared only incarnations.
  The run of a keyed job is now named by its origin (TD1, TD8).
- Only a command's own key counted. A transaction has none, and a signal has its own (TD2). To make origins of those gave two runs one key, so their runs are paused.
- A request from before the recovery was taken for a client's own retry, with the lost origin. It may be a repeat that has waited through the outage (TP1).
- A period was as long as the retention, so any change of that gave new keys. It is now a day at most (TD7).

## Left

- A start without a key, and a repeat that comes after the release and in a later period, have new keys.
- So has a run whose lost start is not sent again, if another key starts it.
- So has one whose lost history had changed the retention of keys from or to less than a day.
- Two clusters that are sent one request under one key on one day give its run the same keys, as they do for a schedule's.
