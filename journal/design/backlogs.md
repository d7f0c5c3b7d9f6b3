# Backlogs and overload

With 500,000 timers due at once, new bookings waited up to 922 ms to reserve. Offered too much, a partition did less
than at its best, and took far longer to recover than the overload had lasted. Both times, work that could wait stood
in front of work that could not.

*Small* runs have one partition of three nodes on a virtual machine of 8 cores, whose host was crowded, with a fifth of
the load. *Full* ones have 15 nodes on 32 cores. Each figure is from one run. `Apply` and the commit cycle were getting
faster in the same hours, so figures from different rows or tables also differ by that.

## A wave of timers

An entry fired 256 timers or more, and workers claimed all that their credit allowed: 8,192 runs a partition. Each
came back with a charge and an end, and a new booking stood behind those at each of its hops.

Small, 100,000 timers beside 2,100 bookings a second. The first three rows have the same code otherwise.

| design | drained, s | time to reserve p99 in each second, ms |
|---|---|---|
| as it was | 7.1 | 174 to 496 |
| fire all, into a line of their own, and ration the claims from it | 7.0 | 70 to 155 |
| ration the firing, and claim all that is fired | 7.6 | 59 to 111, and 209 in the first |
| **the same, with a slower response and entries that overlap** | 8.1 | 32 to 60 |

Rationed claims were built first, and not committed. Firing alone made entries long for 2 s, so it would have needed a
ration too; each run was loaded twice; and expired leases were not covered. Rationing the agenda needs no third line, is
one number in the entry, and covers leases, delays and retries. Its price is that later deadlines wait behind a wave
for as long as it drains, even those of other workflows. Workers' leases have since got an agenda of their own, and the rest
[take turns](flows.md).

The ration is not a constant, since a timer's cost depends on its workflow and the machine. `partition.deadlineRation` moves
it so that entries take twice their usual time, or 4 ms. Relative to the usual, it leaves a wave about half of the
partition on a slow disk too.

**Wrong guesses.**
- A step of 5% for each entry was too quick. A timer's charge returns up to 200 ms later, so the ration had tripled
  before its cost showed: in a full run, p99 was 279 ms in the first second and about 100 afterwards. It now moves by
  time, and not by entry.
- We first measured from a request's arrival in the queue. One client's flood would then have set the pace.
- The share that grew with an entry's new rows, meant to keep up with expiring keys, also grew with the wave's own steps.
  It is gone: if entries are slow at the least ration, that counts as usual, and the ration grows from there.

Alternating in small runs, the final code drained in 7.8 and 6.9 s with a p99 of 46 and 45 ms over the wave, and the old in
8.3 and 8.9 s with up to 578 and 659 ms in a second. Full, with 501,792 timers beside 10,500 bookings a second:

| | drained, s | time to reserve meanwhile: p50 | p99 | worst |
|---|---|---|---|---|
| the quick ration, being profiled | 6.9 | 52 | 203 | 433 |
| **as it is** | 8.1 | 19 | 112 | 222 |

That misses both aims, 5 s and 50 ms, and the goal for entries only trades one for the other. We have not found out what
makes the tail at full size.

## Overload

New work was refused once the queue was 100 ms long, and the SDK sent it again within 250 ms, with up to 16,384 requests
under way for a partition. A refused request probably also held back the deletion of its session's later replies, which then
reached the disk: finding them there took half of a follower's loop.

Now each client waits in a line of its own, all that moves runs on gets three quarters of a crowded entry, and only a
line that is a second long is refused. An SDK keeps 4,096 requests under way, and its other callers wait in order.
(That is now 8,192: with 4,096, eight clients could no longer hold 40,000 steps, as the test of a leader's death needs.)
Small, 11,000 bookings a second for 10 s and then 3,200:

| | steps a second meanwhile, thousands | healthy again after |
|---|---|---|
| as it was | 12 to 32, and 1 to 28 in the 15 s afterwards | not within those 15 s |
| with lines | 23 to 34 | 18 s |
| and with the cheaper `Apply` | 32 to 43 | 5 s |
| and with entries that overlap | 38 to 53 | 3 s |

So the lines ended the collapse, and the rest is speed. Full, `overload.json` (48,000 a second for 10 s, then 16,000):
199,900 steps a second meanwhile, and healthy 5 s after, but for two stray seconds of the next 20.

**What "healthy 10 s after" can mean.** The generator never gives up, so the excess has to be worked off. New bookings could
be made healthy at once by serving the newest first, but a queue keeps its order, and the shipper who has waited longest
should not wait for ever. So recovery grows with the overload's length, and we state it for 10 s.

## Other shapes

| small runs | as it was | now |
|---|---|---|
| 30,000 bookings in one second: worst p99; seconds until p99 is under 50 ms | 4.1 s; 7 | 2.1 s; 4 |
| 15,000 a second for 2 s: the same | 4.3 s; 7 | 1.2 s; 2 |
| a good client's p99 beside `flood -kind puts -clients 200`, two runs | 10.9, 11.1 s | 0.9, 1.2 s |
| that flood's own puts in 9 s, thousands | 490, 487 | 223, 241 |
| 100,000 leases at once: drained; time to reserve p99 | not run | 4.9 s; 128 ms |
| the gateway stopped for 15 s, at 3,000 bookings a second: p99 in each second | not run | 25 to 58 ms |
| the gateway taking 5 to 9 s, and the 5 s after (with the first, quick ration): the same | not run | 23 to 315 ms |

While the gateway is stopped, its retries are a wave of their own, and new timers wait behind them: up to 7 s in the run with
the first ration.

## Left over

- **An outage's backlog takes 18 s.** Full, 500,000 timers and as many leases were drained 17.3 and 17.8 s after the nodes
  were started, along with the 172,000 bookings that had arrived meanwhile. In those seconds `reserve` had a p99 of up to 6.6 s,
  probably from steps that were put off after conflicts, and whose timers then stood behind the wave.
- Turns begin at the leader's queue. Connections and reads are first come, first served, which probably is the good
  client's remaining second.
- Pops are not rationed, and one of 128 jobs counts as one request.
