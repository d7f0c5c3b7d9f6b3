# Turns that nobody ended

A turn on a key that its holder does not end keeps every other reader waiting for `api.TurnTime`, 250 ms. No answer is wrong for it.
It showed as a gap of about 200 ms in most runs of `sprint.json`. Leaders count such turns in `keelson_turns_run_out_total`, and the benchmark prints `turns_run_out`.

| the leak | where | the rule |
|---|---|---|
| Answers to claims are handled in any order. A late one brought an old turn, which took the place of the newer one. | Go, and so Python's node; TypeScript | The lower number is handed back, and the higher kept. |
| A line kept a turn for the runs that it had come for, and did nothing until one of them read the key. | Go. TypeScript had a sweep already. | A sweep hands it back once it is shared no more, after 125 to 150 ms. |
| A reader gave up while it stood in the leader's line, and still got its turn. | both, and the leader | The client ends a turn that comes in an answer which nobody awaits. The leader drops readers whose link or client has gone. |
| A reader was to end the last turn with its own read, and gave up before that was sent. | both | It ends the turn by itself. |

## The first leak

These are a prototype's figures, at `c0b31c01`. In two probed runs it happened 3 times, and 3 turns ran out. Six full-size runs without the fix had gaps of 34 to 201 ms,
and 23 quiet ones with it had 17 to 69. Two turns still ran out, without harm. We never learned why the release before had been spared.

## The second

With the other three mended, we logged every turn at both ends, in `sprint.json` at 2,500 bookings a second on four crowded cores. That is an overload, and 603 turns ran out.

| what the worker had done | turns |
|---|---|
| Held it for over 200 ms. In those that we read, it was kept for a run that had not come to read. | 410 |
| Still held it when the next came, for the same reason in those that we read | 19 |
| Held it for 50 to 200 ms, and the way there and back took the rest | 103 |
| Ended it promptly, and the messages were slow | 71 |
| Never heard of it | 0 |

That fits the prototype's two harmless ones, but we did not trace those. A worker that is over 250 ms behind still lets turns run out, so the count is not 0 in an overload.

## The convoy

[A simulated run](../runs/mutants-in-format-13.md) had 16 turns in a row run out unseen. The simulator's clients give a copy of a read up after 10 ms to 2 s, and the leader
kept that copy in line for a second. Each such copy costs 250 ms, in which more readers give up, so over four readers a second keep it going without end.
The real drivers could do the same, whenever a reader's deadline was shorter than the line. We found that by reading, and did not replay the seed.

We first meant to withdraw such reads. But a withdrawal costs a node a look at all of its calls, is gathered for that reason, and cannot stop an answer that is on its way.
To hand the turn back costs a round trip, and works with older nodes too. The simulator's clients do not, so they can still make a convoy.
