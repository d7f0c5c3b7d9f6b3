# W9: beside a fast clock, a signal that was just in time lost to its deadline

Found by `TestEveryKindOfFault/network`, which failed once in four runs of the whole suite.

**How it showed.** One clock was an hour ahead, and another node was cut off. A signal was acknowledged 231 ms before its wait's deadline, and yet the timer won.

**Cause.** While the clocks disagree, such a wait is left undecided. Once they agree, the signal's time was bounded by counting back on the aging clock. That misses time, as at an election, so the bound fell after the deadline.
This was worked out from the code and shown by the test below. The failed run itself was not traced.

**Fix.** If counting back shows that the latest clock was wrong, the signal's own stamp holds, as it does for a delay since [W4](W4-ttl-beside-a-fast-clock.md). That is not so if another clock was far behind too.

**Test.** `TestASignalJustBeforeItsDeadlineWinsOnceAClockProvesFast`. The fault test is unchanged.

**Cost.** One more field in a signal that arrives while clocks disagree.
