# Cycles of children

A child's start with the policy "use existing" makes its parent follow a run that is already there. So a run could follow its own ancestor, or two runs each other, and all of them
would wait for ever while looking healthy. The runs may be in different partitions, and two links of one circle may be added at the same moment.

## The options

Only the last was built, and nothing was measured.

| rule | why not |
|---|---|
| A run may not adopt an ancestor. | Two runs that clients have started can adopt each other, and neither is an ancestor. |
| A run may adopt only what it has started itself. | That rules out the policy's main use, a run that many parents share. |
| A run may adopt only a newer run, or only a deeper one. | No cycle is possible, and no message is needed. But a sound program would fail or not by which parent came first to the shared run. |
| Search through the followers, with the path in each message. | Runs that share children have exponentially many paths, and the messages grow with the depth. |
| The same, where each run keeps the highest label that it has seen, as Mitchell and Merritt do. | That needs a run to wait for only one other. Here a higher label from outside a cycle can stop the cycle's own search. |
| **Search through the followers, and raise their heights.** | |

## The choice

Each run has a height, and a search raises a follower above the run that it came from, or stops if the follower is already there. In a cycle it can never stop, so it comes back to its first link, or to a
checkpoint that it moves at each power of two, as in Brent's method. That link gets a failure. Messages have a fixed size, and only a wait that is part of a cycle ever fails.

An ordinary child costs nothing, since a new run follows nobody. An adoption costs one message, and one more for each follower of a run whose height rises. After a recovery every run follows its
children again, which begins any lost search again too.

The search follows starts and not waits. With waits, the link that closes a circle could be an ordinary parent's wait, so each of those would need a search. The price is that a child cannot
adopt a live parent, even one that would never wait for it.

`TestNoCycleOfAdoptionsIsLeftAndNoOtherWaitFails` has runs in two partitions adopt each other at random, and compares the waits that fail with the graph's closure.
