# Log time

Views have no clock: each entry carries the leader's stamp. Timers want that to be close to the true time. Leases
want something else: a holder counts its lease on its own monotonic clock, so the log must never count faster. One
clock may be an hour wrong either way, and the whole group may be down for a while.

One number cannot do both. After an outage log time has to jump, and a jump cuts short every lease that is being
counted, unless that much time has really passed since the lease was granted. So a stamp has two clocks, `Time` and
`Steady`. Within a term, both run on the leader's monotonic clock.

## Reading the group's clocks

Twice a second the leader asks every voter for the time. Each answer gives a range, since the clock was read between
the question and the answer. Fewer than half of the clocks are wrong, so any majority holds a right one. Then:

- the majority-th latest of the lower ends is not ahead of the true time: a majority has **reached** it;
- the majority-th earliest of the upper ends is not behind the true time: it is a **ceiling**.

Each round is judged alone. With remembered readings, two clocks that were wrong one after the other would make a
majority. The design had clocks ride on Raft's messages. But the ceiling needs a round trip, and an answer to an
append waits for a sync, so a question of its own is both tighter and simpler. It adds a fifth to an idle group's
messages. A leader does not serve until one round is complete. A round that has no majority when the next begins
may still get one, [until it is a second old](../bugs/AA1-a-leader-with-a-long-round-trip.md).

## The rules

`Time` jumps forward to what a majority has reached, whenever that is ahead. Nothing else moves it.

`Steady` jumps only when a leader takes over. Each entry also logs the ceiling at its making. There are
two lower bounds on the real time since the last entry:

1. how long ago the new leader's machine received that entry, on its own monotonic clock. The witness carries that across a restart;
2. what a majority has reached now, less that entry's ceiling, less 250 ms, because two right clocks differ a little.

The leader adds only the first. It once added the larger, but then clocks that were set forward ended leases early ([K7](../bugs/K7-stepped-clocks-end-a-lease.md)).
The figures for a power cut and for restarts below are from that time.

So between any two entries, `Steady` gains no more than real time did. The simulation checks that, and that `Time`
is never ahead of the true time, for every proposal in every test.

The tempting version of bound 2 uses the last entry's `Time`. It is wrong. With one clock slow and one node away,
`Time` trails by a whole outage. Leases are granted. At the next election all clocks are heard, and catching up
looks just like a second outage. `TestCatchingUpShortensNoLease` fails when that version is planted.

## What it costs, in simulated time

| | `Time` lags by | `Steady` loses |
|---|---|---|
| power cut of all nodes for 20 s, groups of 1, 3 and 5 | under 0.2 ms | 250 ms |
| a paused leader is replaced, one clock an hour off or not | under 2 ms | under 2 ms |
| a leader is frozen, or commits nothing, and goes on leading | nothing | [all but 500 ms of that](delay-causes-no-work.md), or 1.5 s in a rest |
| three leaders killed and restarted in a row, one clock an hour off | up to 163 ms | 163 ms |

Bound 1 first counted from when the entry was applied. A new leader often applies its predecessor's last entry only
after the election, so the election's own length was lost. We guessed that this explained the last row, which was
180 ms then. It explained 17. The rest, we believe, is a restarted node that saw the last entry late and then led.

## Retention has a third clock

`Time` trails whenever time passes unseen and a slow clock keeps a majority from proving it: in an outage, or between a fork and the start of the new half.
What is written then looks older by the jump that follows ([bugs.md](../bugs/bugs.md)). We weighed four ways, and built only the last:

| count retention | why not |
|---|---|
| from the ceiling | A fast clock holds removal up by its whole error, which has no bound. |
| with a doubt in each row, like a timer | A stream is searched by age, and doubts do not rise with the offset. An ended run is removed without reading its row. |
| on `Steady` | A lone node's clock that skips ahead, as in `keelsontest`, would age nothing. |
| on an *aging* clock | |

The views work it out from the stamps, once for each entry. It gains the larger of what `Steady` gained, and how far `Time` has passed the last entry's
ceiling. Each is a lower bound on the time between two entries, so their sum is one between any two. The second needs no allowance for skew: `Time` is at
most the group's middle clock and the ceiling at least that, whoever answered. If that place passes from one right clock to another, retention is off by
their difference, as timers are. Records and changes carry the aging clock, and the agenda of chores runs on it, which covers runs, signals and idempotency keys.

The price is lateness. A busy partition ages at the rate of `Steady`, a thousandth slow, which is 86 s in a day. An outage that the clocks cannot prove is never
counted. But no wall clock can stop it while the group runs. A record and a stream's head are each 7 bytes longer.

## Limits

- A group of one has one clock, which is a majority. If it jumps ahead, `Time` follows, and `Steady` does not.
- A timer that is set while `Time` trails would fire early once `Time` catches up, so delays count from `Time` plus a
  logged `Lag`: see bugs.md. It falls short only with a missing node, and a clock that is slow by less than the outage.
  Timers, delays, back-offs and TTLs are guarded against that too. A `Lag` of over a second is left to that guard, and
  [other uses of the time](../bugs/C3-C4-C5-Q11-one-wrong-clock.md) have their own.
- If the leader's own clock jumps ahead, so does its ceiling, until the next round.
- A monotonic clock may be off by one part in a thousand, which is twice what Linux slews it by. Both of the log's clocks run that much slow, and the
  ceiling that much fast. So `Time` trails by up to half a millisecond more until the next round, and a lease lasts 0.1% longer. We first
  corrected `Time` afterwards, by 100 µs for each reading that proved it ahead. That made up for too little, and never for `Steady` ([bugs.md](../bugs/bugs.md)).
