# A stale read could miss a child's writes after a carried wait

Found by reading, before any release had it.

A client that hears of a wait's end makes its next stale read in each partition linearizable, since a child may have written in a partition whose index it does not know.
The driver looked for that end only in the reply's `event`. A call that [carries the next wait](../design/step-machine.md) gets it in `wait_event`, if the child has ended already.
So a parent that started a child, made a call, waited for the child and then read its key with a stale read in another call could get the old value from a follower.

The driver now counts a `wait_event` too. No other SDK sends a carried wait. We searched for other code that looks into a step's reply: the leader's only adds the event of a remote step, which a call never is.

`TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps` has the case, and failed without the fix. It checks how the read is sent. No follower was made to lag.
