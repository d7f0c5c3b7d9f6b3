# A leader with a round trip of over half a second never served

Found by a tester of the core, on real processes.

## How it showed

One node of three had a round trip of 520 to 600 ms. If it won an election, or if it and the winner were the only nodes left, the partition had a leader and answered nothing for as long as the links were slow.

## Cause

A new leader serves once [a round of clocks](../design/log-time.md) has a majority. A new round began every 500 ms, and answers to the one before were dropped. Raft keeps a leader with such links, so nobody else was elected.

## Fix

Rounds begin as often as before. One that has no majority by then stays open beside the next, until either has one, or it is a second old. Why no stamp can be wrong for that:

- Each round is still judged alone, and each reading is a range from its own question to its answer. A slow answer only widens that range.
- A late round never overwrites a newer one, and never outlives its term.
- The danger of a long round is that two clocks are wrong in turn. A resting leader's round lasts a second already, so that time has not grown. Besides, a late answer is dropped if the leader's own clock has been set since it was read.

## Test

`TestALeaderWithALongRoundTripServes` gets no leader without the fix. `TestALateAnswerMakesNoMajorityOfClocksThatWereWrongInTurn` fails if the look at the leader's own clock is taken out.

## Cost

No format or message has changed. Under such a leader, log time trails by half of the round trip.

## Relatives

- A sitting leader whose links become that slow now goes on reading the clocks too, up to a round trip of a second. Beyond that it reads none, as before.
- By reading, nodes that are over 600 ms apart keep no new leader, since Raft has it step down. A majority that is nearer together elects one of its own.
