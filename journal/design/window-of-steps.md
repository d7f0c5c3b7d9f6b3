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

While entries take 5 ms longer than the quickest, and the loop or the node's cores are full ([why](../bugs/overload-under-test.md)), a parked claim is logged only if fewer than 768 steps are queued or in flight. The runs that claims in flight should take count too.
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

## Not built

- Counting held runs. A slow outside call would fill the window.
- Pacing signals, since their timers would win.
- Leaving out the steps of entries that have been in flight for long, to tell a slow disk from a lack of cores. That is a floor of steps a second, and the leaders that need the window most are below any useful one.

## What is left

- A leader whose disks or links turn slow while others use up its node's cores still counts as saturated.
- Runs on their way to a worker are not counted, so up to about two windows can be under way.
- Many kinds of work with backlogs each get a claim in 100 ms, and can together pass the window. The leader then does as it did without one.
