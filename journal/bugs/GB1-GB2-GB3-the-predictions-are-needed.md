# GB1, GB2, GB3: without the predictions of rivals, three families deadlocked

Found by an independent test of a change that retired `rooms.go` from format 10. That change is undone.

**Cause.** The notices of held runs do not replace the predictions. They miss a permit for all keys that an unrelated run asks for (GB1),
a wait that is not open at that moment (GB2), and a member that lingers without an order (GB3).

A wait for a detached child's remaining work now leaves out that child's own children, for the same reason as in GB3.

**Test.** `TestAParentMakesRoomForAGrandchildThatIsOnlyPolled` shows GB2. The other two have none of their own.
