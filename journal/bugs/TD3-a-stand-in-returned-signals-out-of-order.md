# TD3: a stand-in returned signals out of order

Found by an independent test of format 14's rules for runs, on real processes. One that its race had given back lost its start (TD9).

**Cause.** The first fix of FE4 sent each unread signal anew as its mailbox was drained: by name, in batches, and behind newer ones.

**Fix.** The fork keeps them as any run does, and its end hands the whole mailbox back in the same entry. A signal with a start for the fork's own id was refused at first, so that the mailbox had one owner. That broke a child that gives out its own id (TK6). Each signal now goes back to the id that it was sent to (TP4).

**Test.** `TestAStandInHandsItsUnreadSignalsBackInOrder`.

**Left.** The fuzzer then found a repeat accepted under the id that the mailbox had left, so its keys stay under both. If such a signal ends as unread,
its key is free only under the id that has listed it.
