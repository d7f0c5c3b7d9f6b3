# I4: a large answer that came in bursts never arrived

Found by a second reader of the fix for [F8](bug-F7-F8-a-large-answer-on-a-narrow-link.md), on real processes.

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

**Still open.** If the link stands still in the other direction too, it is the node that hangs up: after 1.4 s without a ping, or 2.6 s if the client pings slowly, as TypeScript does. `TestALargeAnswerArrivesOverALinkThatStallsInBothDirections` is expected to fail.
No code was tried for that. The client would have to ask for more patience, which the protocol has no word for, and the node would hold a dead client's requests for that much longer.
