# I4: a large answer that came in bursts never arrived

Found by a second reader of the fix for [F8](F7-F8-a-large-answer-on-a-narrow-link.md), on real processes.

**How it showed.** A get of 1 MB never ended over TLS at 40 KB/s in TypeScript, or at 25 KB/s in both SDKs. Nor did it at 200 KB/s, if the link stood still for a second in every four.

**Cause.** A link was excused only for the sweep after a read, and was closed after 600 to 800 ms without one. TLS hands on whole records of 16 KiB, so even a steady link has such gaps. Each new link began the answer anew.

**Fix.** In both SDKs a link counts as arriving for as long as a slow message is unfinished, and may then be silent for 3 s.

**Test.** `TestALargeAnswerArrivesOverALinkThatStalls`, for both SDKs. Without the fix it does not end.

**Cost.** If a node is paused or cut off in the middle of a slow answer, the client leaves that link after about 3 s, and not after 0.8 s.

**A stall at the first bytes.** An answer was only found to be slow when more of it came, so a link that stalled within its first 100 ms was still closed after 0.8 s. Both SDKs now also look at each beat.
`TestALargeAnswerArrivesOverALinkThatStallsAtItsFirstBytes` does not end without that. The cost above now holds for a node that stops in the middle of any answer.

**A stall of over 3 s.** Such a link was taken for dead, so an answer in which that happened every time never arrived. A longer fixed patience would only move the bound, and slow down each failover.
So in both SDKs a client now doubles that patience whenever it has run out, for the slow answers that begin within the next minute. Links that fall silent together double it once. `TestALargeAnswerArrivesOverALinkThatStallsForSeconds` does not end without that.
The cost is that a second node which stops in the middle of an answer within that minute is left after 6 s, a third after 12 s, and so on.

**A stall in both directions.** Then it was the node that hung up, after 1.4 s without a ping, or 2.6 s if the client pings slowly. The client's next ping met a closed socket, whose reset discarded the rest of the answer.
More patience at the node would have let a dead client's pops and claims take work for that much longer. So the node gives the client up as soon as ever, and withdraws its calls, and only the socket stays, in a lingering close.
The batch that is being written can still arrive, and whatever the client sends is dropped. The client finds the end of the stream behind its answer, and connects anew.
`TestALargeAnswerArrivesOverALinkThatStallsInBothDirections`, whose proxy now lingers as a node does, and `TestANodeLetsALargeAnswerArriveAfterItHasGivenItsClientUp` fail without that.

The cost is that a silent client which has ever been sent a batch of 32 KiB keeps a socket, and at most one batch, for up to two minutes. It stays a guest of the lobby, which counts that memory and can evict it,
and the lingering ends as soon as memory is scarce (`TestALingeringCloseIsBounded`). So an answer that needs more than those two minutes, or whose node is short of memory, is still begun anew. Links between nodes do not linger.
