# One large write on narrow links between nodes deposed leader after leader

Found by a tester of the core, on real processes. It is [F7](F7-F8-a-large-answer-on-a-narrow-link.md) once more, between replicas.

## How it showed

With 25 Mbit/s between three nodes, one append of 4 MB failed after 30 s and a dozen elections. Small writes beside it took up to 5 s, or timed out.

## Cause

Heartbeats wait behind the entry on the one connection to a peer. While it was on its way, the followers heard no leader, and the leader heard no followers. The entry then came with an old term, and the next leader met the same end.

## Fix

The transport reports each further 32 KiB of a message that is slow to arrive. If it comes from the leader, the follower stops Raft's clock for 300 ms, and tells the leader that it lives.
It does so with a refusal at index 0, which Raft takes for a stale one. The answer to a heartbeat would have a probing leader send the entry again.

No answer can be wrong for this. It only puts off an election, or a leader's stepping down. No read rests on either, since each is confirmed by a round of heartbeats or an entry, and the refusal acknowledges nothing.
A replica in doubt, or with a stalled disk, stays silent as before. A leader cannot keep its place with a trickle: bytes must come at about 1 Mbit/s, and one message counts for 10 s at most.

That alone left 4 MB at 10 Mbit/s failing, with no election. The client sent the command again after 2.5 s, and each copy was logged and held up the next. So a copy of a command of 256 KiB or more,
which comes while the first is in flight, is not logged, and gets the first one's answer. It has the same request id, so the log would have given it that answer too.
A second reader of that found that a step for another partition was then parked with its copies, and that they got no answer if the first was withdrawn or its connection closed. A step with copies is now answered at once.

## Test

`TestALargeEntryOnNarrowLinksDeposesASecondLeaderOnlyIfItIsHopeless` has an election without the fix, and requires one if the links only trickle. No test reaches the bound of 10 s.
`TestALargeCommandThatIsSentAgainOnItsWayIsLoggedOnce` has the copies, and `TestTheCopyOfALargeStepIsAnsweredThoughTheFirstIsWithdrawn` the step.

## Cost

No format has changed, and no kind of message is new. A leader that falls silent in the middle of a slow message is replaced up to 300 ms later. Since [JJ1](JJ1-a-leader-with-a-narrow-card-kept-the-lead.md), all this holds only for the second slow leader in a row.
