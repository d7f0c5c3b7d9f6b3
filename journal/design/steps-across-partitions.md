# A step whose data lives in another partition

A booking's truck and its shipper are drawn independently, so with five partitions four of five announcements
append to a stream that is not in the run's home. The step's result and its effects must still be all or nothing,
whichever process dies.

## Three entries

1. Home checks the hold and the history's limits, marks the place as out, and puts the request in the relay's outbox.
2. The site applies the conditions and effects, or refuses them, and puts the outcome in its own outbox.
3. Home records the event, or keeps the refusal until the place is tried again.

After the first entry no worker is needed, and nothing can call the step back. So everything that would end or hand
on the run has to wait for the third. That is one rule in `save`, and not a check in each operation: finish,
continue-as-new and terminate only note how the run will end, and it ends when no step is out. Retention counts from
then. A run with a step out is not claimable, and does not show as paused, which in turn keeps a fork away.

The site keeps nothing about a relayed step. Home keeps only its place and name: the result and the sent effects travel
there and back with the request. That logs them twice more, but a run with 256 branches out cannot grow a row of a
gigabyte. Sent effects leave from home, on success. If the site sent them, they could be overtaken by those of the
run's next step.

## What it costs

`BenchmarkBooking`, as it is and with the stream moved to the run's home. Three rounds, side by side, on a busy machine:

| the stream is | µs a booking on each replica, home and site together |
|---|---|
| in another partition | 103, 109, 111 |
| at home | 93, 103, 99 |

So the views spend about 10 µs on the detour, a tenth of a booking. That leaves out the larger costs, two more commits and
two trips over the network. They come after the reservation, which is at home, so they are not in the time to reserve.

## An answer after two commits

The worker used to be answered after the third entry, through a second request. That made `announce` twice as slow as a
local step, and each kind of step has the same limit, so it decided the highest healthy rate.

But the event is final after the second entry: home will record it whatever happens. So the site makes the whole event,
its time included. Home's leader holds back its reply to the step, and adds the event when the site's batch *arrives*
(`partition/remote.go`). That batch is then ahead of the worker's next step in the queue. If a new leader gets them the
other way round, the step is told that it is too early, changes nothing, and is sent again.

Only events are passed on like this. A batch can come twice, so a refusal in it may be an earlier attempt's, while an
event cannot be. After a refusal, any news of the run, or 250 ms, the reply leaves as it is, and the worker asks as before.

The figures here and below are from 15 nodes on 32 Xeon cores, in milliseconds, and every audit passed. *Peak* is
`peak.json` with waits of 1 to 3 s and phases of 4 and 8 s, so few runs are in flight. *Hot* is `hot.json` with the same
waits and phases of 3, 5 and 5 s. One run each, p50 and p99:

| | `reserve` | `announce` | `second_leg` | node CPU-s for 1,000 steps |
|---|---|---|---|---|
| peak, before (`2c10c37`) | 6.4, 13.7 | 13.4, 23.9 | 14.7, 33.3 | 0.184 |
| peak, after (`1fa34bb`) | 7.3, 17.7 | 10.8, 22.8 | 12.6, 27.5 | 0.188 |
| hot, before | 4.2, 8.9 | 8.4, 16.1 | 10.5, 25.6 | 0.307 |
| hot, after | 4.0, 7.6 | 5.4, 11.6 | 7.0, 13.3 | 0.301 |

The second run was slower in every local step too. Against `reserve` in the same run, `announce` went from 2.1 to 1.5
times at the median. Sparing the second request saved no CPU that these runs can show.

## Through the relay, or straight to the site

The rival is in `04d7d0b`, under `KEELSON_RIVAL=direct`. The worker sends the step to its site, which applies it, keeps
a write-once record of the place for 30 s, answers, and relays the event home. The site refuses an attempt after the time
at which its worker's lease could end. Before its next direct step, and before the run's end, the worker waits for home to
have the last one. Three pairs of runs at that commit, p99 unless it says otherwise. The direct one ran first in the last pair.

| | `announce` p50 | `announce` | `second_leg` | time to reserve | node CPU-s for 1,000 steps |
|---|---|---|---|---|---|
| peak, relay | 7.2, 7.9, 6.3 | 16.9, 17.7, 13.6 | 18.3, 21.5, 14.8 | 22.1, 26.0, 17.0 | 0.187, 0.192, 0.180 |
| peak, direct | 3.6, 3.9, 3.6 | 9.0, 9.3, 8.1 | 10.0, 10.3, 8.7 | 18.6, 20.2, 17.2 | 0.183, 0.188, 0.178 |
| hot, relay | 5.2, 5.0, 5.0 | 10.6, 11.0, 10.7 | 12.0, 12.3, 12.4 | 12.8, 13.7, 12.8 | 0.313, 0.306, 0.303 |
| hot, direct | 2.8, 3.0, 2.7 | 7.1, 7.5, 6.7 | 7.0, 7.6, 6.4 | 12.5, 16.5, 10.8 | 0.304, 0.312, 0.287 |

All twelve were healthy. In a pair at an earlier commit, time to reserve at peak was 18.7 with the relay and 21.0 direct.

**The direct step is faster**, by one commit, which is nearly half. It saves 1 to 2% of the CPU at peak. It lost because, as built, it
keeps the promises only while nothing goes wrong. Home does not know that a step is out, and so:

- *A worker dies after the site's commit.* If the relay is slower than the lease, the next holder runs the code of a step
  that was acknowledged. The record stops its effects only if it picks the same site, and for 30 s.
- *A frozen worker* is fenced by comparing its clock with the site's. Nothing else in Keelson trusts a client's clock for that.
- *Terminate, pause and fork* take effect at home at once, and an effect may apply afterwards that no history shows, and no
  compensation undoes. *A cancel* does not stop the step, and the history's limits are not checked.

All of that can be mended without clocks, by showing each lease to the sites. Home relays "admit this lease" before a worker's
first step at a site, which accepts steps only under admitted leases. To take a run from a worker, home relays "revoke" to
every site that admitted the lease, and waits for each answer, which comes behind that site's last event. We did not build
that, for what it costs. Leases soon reach every site, so a dead worker's runs could not be claimed, and no held run terminated,
while *any* partition was down. Rows and messages would grow with workers times homes times sites. And a cancel would still
reach a worker only at its next step at home. One partition's outage stopping recovery in all others is worse than one commit on a
step that is not in the time to reserve, so the relay stays. The price is that `announce` is still the slowest step, and misses the aim of 8 ms.

## Visits

Where the relay is worst, the worker takes the direct way, and home knows of it. It asks home to open the step at its site,
and then sends its attempts there (`workflow/visit.go`, `worker/steps/visit.go`). That is two commits as well, and one request more.
The site's row is the fence, and is gone after the attempt that applies, or 1.5 s. It is for [busy keys](busy-keys.md), and for
steps of 4 KiB or more, whose payload would otherwise be in both partitions' logs.

A shortened `payloads.json` (6 and 14 s, waits of 2 to 6 s) on 3 nodes and 8 cores wrote 3.84, 3.75 and 3.80 bytes for each payload
byte on each replica, against 4.39, 4.41 and 4.41 with large steps relayed. At 600 bookings a second on 5 nodes, both wrote about 7.

## What did not help

By the profile at peak, the relay's own work is about 5% of the nodes' CPU: that in `Deliver`, `sendRequest` and the courier, less
the effects and the recording, which any design pays for.

- **Decoding messages into borrowed memory.** It spared 11 of a booking's 294 allocations. In four alternating pairs of
  `BenchmarkBooking` it was slower in three, by 2 to 4%, so it was dropped.
- **Answering relay batches every 20 ms** and not with each entry, to spare writes and wake-ups (`ed0fe90`). On 8 cores with 9 nodes
  and 1,500 bookings a second, node CPU was 0.555, 0.582 and 0.584 s for 1,000 steps, against 0.545, 0.581 and 0.583 without. Removed.
- Letting relay batches skip the leader's pacing was not tried. At peak one is always waiting, so that is just a shorter pace for all:
  see [batching.md](batching.md).

## What is sent, and cannot be refused

The sender's step is already recorded when a sent effect arrives, so there is nobody to say no to.

- A signal is kept even if its run has not started, and even beyond the limit on unread signals.
- An effect that fails, such as an add to a key that holds no number, becomes a dead letter in the queue
  `keelson.undelivered`. At first it was a ready job, which could be seen only by leasing it, and did not say what had failed.
- A message that meets a bug is logged and given up, since otherwise its channel would be stuck for good. A write or a start in it becomes a dead letter. A bug in a remote
  step's effects becomes a refusal, so its run goes on.

A message for a slot of the same partition skips the outbox. A slot's messages all go one way, so they stay in order.

## Children

Having a wait ask the child for its result would need no state in the parent. But a child that ended more than a
retention ago would be gone, or be another run with the same id. So the child tells its parent, which keeps the end
in a row until it ends itself. The row has a ticket that the message must match, so an end that is meant for a parent
which has since continued as new reaches nobody.

A child whose id is taken fails the parent's wait, unless it has [a policy](signals-and-ids.md). Following the other run would hand a stale result, without a word,
to a parent that uses one id in every generation. A wait for a run that the waiter did not start, as in a fork, does
follow it, but cannot cancel it.

## How it is tested

`remote_test.go` lets cancel, pause, terminate, finish, a timer, a signal and a lease's end each strike at each of the
four stages, with every relay batch delivered twice. `TestRandomRuns` delays, repeats and cuts short the batches, and
checks that each effect applied exactly if its step was recorded; it has passed 1,000 seeds. Fifteen faults were planted
in the view, one at a time, and the package's tests caught each. These tests run the machines alone: they kill no process.
`visit_test.go` does the same for a visit, and `partition/remote_test.go` covers the early answer. The simulator cuts the power of
either leader at every stage of a relayed, a contested and a visiting step. In 1,000 of its seeds, 175,130 visits were asked for
and 56,443 steps came too early.
