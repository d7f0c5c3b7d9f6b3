# PR3, PR4, PR7, GB4, GB5: a child handed its room back too seldom, and too often

Found by independent tests of [the fix of TY3](TY3-a-busy-parent-never-got-its-room-back.md) and of its mends. A parent worked in the middle of
a child that only slept (PR4). A busy parent's room went to another child, which kept it (PR7).

**Cause.** Any wait of the child counted. The room went to whoever was first in line.

**Fix.** Only a child that waits for a signal hands the room over (`hand_back.go`). The held child goes to the front of the line before its
busy parent gives way, and the parent is next.

| tried and taken back | why |
|---|---|
| A parent that stood aside by itself asks for its room too, so that its time-out strikes (PR3). | It then worked in the middle of a child that waited for a webhook (GB5), or kept the room from it for good (GB8). |
| Only a wait with no deadline hands the room back. | Children with a deadline never got their parent's signal (GB4). |
| A busy child hands it over between any two steps, and a parent that waits for a signal lends it (KN26). | Both let two runs into a limit of one where nothing would have hung. |

PR3 was [fixed in another way](PR3-GB10-a-parent-could-not-stop-its-child.md).

**Left.** A busy parent can still work in the middle of a child that waits for another's signal, since nothing says whom a signal
will come from. A parent that must work before it stops a working child hangs with it, as a limit of one demands.

**Tests.** "a child that polls for a signal hands the room back" (a test until format 13), `TestAChildThatWillGoOnByItselfKeepsTheRoom`,
`TestABusyParentsRoomGoesToTheChildThatItWaitsForAndThenBack`.
