# A window of steps

## The problem

Each worker claims up to 2,048 runs from each partition that has a backlog. Their steps only wait in the leader's queue, and there they overflow the caches of runs and of replies.
So a step costs more just when the cluster is behind. These are **a prototype's figures**, for a burst of 10 s on three nodes that share six cores, in thousands of steps a second.

| build | offered | done in the burst | over the episode | backlog gone after, s |
|---|---|---|---|---|
| `c0b31c01`, whose capacity is 55 | 165 | 41 | 40 | 31 |
| the window by itself | 165 | 41 | 53 | 21 |
| with [the collector's share](collector-share.md) | 165 | 55 | 66 | 15 |

`tidewell capacity workloads/capacity.json` measures the same. **The finished window has no figures of its own yet.** Scaled runs on two cores lost up to half of the machine to its host,
and two runs of the same old build on a quieter one differed by a quarter. The one pair that ran back to back, with 13% and 3% stolen, had its backlog gone after 29 s before and 20 s with both changes.

## The rule

While entries take 5 ms longer than the quickest, and the loop or the node's cores are full ([why](../bugs/overload-under-test.md)), a parked claim is logged only if fewer than 512 steps are queued, in flight or [awaited](#the-runs-that-are-awaited). The runs that claims in flight should take count too.
Nothing in the log changes, so it needs no format. `partition/window.go` differs from the prototype in four ways, of which the first three have tests in virtual time.

| the prototype | what would go wrong | the rule |
|---|---|---|
| Steps that wait for another partition counted. | A dead partition filled the window, and the healthy work stopped with it. | They do not count, like runs in outside calls. |
| The room went to topics in the order of their hashes. | One namespace with long runs would keep it for good. | A namespace below an equal share is always served. |
| Any one claim was logged each 100 ms. | Near workers stand first in a line, so a workflow that only far ones serve would wait for its claim's deadline. | The first claim for each kind of work is judged by the room that the entry began with, and each kind has its own 100 ms. |
| The size was fixed. | Between distant zones, jitter would hold a leader to 768 steps a commit. | It has 20 steps for each millisecond of the quickest commit, if that is more. |

A held claim also ends the search for its kind of work, so an entry does not walk a long line of them.

The simulator gives three seeds in four a window of 1 to 8 steps. A claim's own deadline would hide one that starves, so it also demands that none is held past the patience.
Seed 5 catches both planted bugs: a held claim that is not looked at again, and a window without patience.

## The runs that are awaited

At first the window had 768 steps, and counted only those at the leader. [Most were elsewhere](bursts.md), and three things let runs past it.

| the leak | the rule |
|---|---|
| An entry answers its steps at once, and the leader looked empty until their workers were back. | A run takes room from a claim's or a step's answer until its next step comes, for 250 to 500 ms at most. After a wait, a back-off or the opening of a call it takes none. |
| A few quick entries lifted the window, and each worker's 16 parked claims took their 128 runs. | It doubles in each 100 ms, and is gone after five of those. |
| Its patience let 1,280 runs a second into each partition, which is most of what one of twelve does. | A claim that would take over 32 runs has a patience of 1 s. |

These are single runs on six cores, with four workers. Each cell is before, and after. The rules were not measured one by one.

| case | asks of home for a booking | turns run out | thousands of steps a second over the episode | stolen, % |
|---|---|---|---|---|
| 3 partitions, 768 steps | 0.53, 0.32 | 102, 0 | 33.4, 33.4 | 0.1, 0.1 |
| 6 partitions, 768 steps | 1.53, 1.08 | 3,345, 2,188 | 25.5, 28.6 | **6.7, 5.8** |
| 9 partitions, 768 steps | 1.39, 1.14 | 5,968, 5,617 | 27.6, 27.5 | **4.8**, 0.9 |
| 9 partitions, 200 steps after | 1.39, 0.52 | 5,968, 632 | 27.6, 28.0 | **4.8**, 2.7 |

So it saves waste in the workers, and pays for that with more entries. At full size 384 steps did better than 768. The size of 512 lies between them, for leaders with more cores.

A memory of 2 s in place of 500 ms halved the turns that ran out, but did 33.7 and 30.7 against 32.4 and 34.8. It would also let slow code keep more room.

Later, [the entries in flight were left out](window-and-commits.md), since slow commits cut the rate.

## Not built

- Counting held runs. A slow outside call would fill the window.
- Pacing signals by the window, since their timers would win. [A narrower rule](paced-signals.md) came later.
- Leaving out the steps of entries that have been in flight for long, to tell a slow disk from a lack of cores. That is a floor of steps a second, and the leaders that need the window most are below any useful one.

## What is left

- A leader whose disks or links turn slow while others use up its node's cores still counts as saturated.
- A run is not counted after a wait that ends at once, or in a short call. A worker that is over 500 ms late must hold its own claims back, which only Go's does.
- Many kinds of work with backlogs each get a claim in 100 ms, and can together pass the window. The leader then does as it did without one.
