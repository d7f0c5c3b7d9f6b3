# TY3: a busy parent never got its room back from a child that waited for it

Found by an independent test of [the fix of WF11](WF7-WF11-WF12-KN26-rivals-were-predicted-once.md), which caused it. Under a
concurrency of 1, a parent that was going to signal or cancel its child hung with that child.

**Cause.** The parent was taken from its worker to make room, and the child kept the room through its wait for the parent.

**Fix.** The parent remembers for whom it had to make room, and asks for it back while it is held (`hand_back.go`). A child that only
waits hands it over. Both go to the front of the gate's line first, so a limit of one still keeps other runs out while the child is half done.

**Wrong guess.** Sparing parents that can go on brings WF11 back: nothing tells a loop of selects that will give up from one that will not.

[Later finds](PR3-PR4-PR7-GB4-GB5-who-hands-the-room-back.md) changed which children hand it back. A parent remembers 64 of them.

**Test.** "a child that only waits hands the room back to its busy parent" (a test until format 13).
