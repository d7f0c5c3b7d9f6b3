# The console, and finding a run among millions

An operator has an order number and a complaint. The console must find that run among 2 million, and say why it is stuck, while bookings
go on. [docs/console.md](../runs/costs-to-format-5.md#the-console) has the times of its pages. The figures here are from the same machine.

## The page

It is static files that call the public JSON API with their user's token. So it has no rights of its own to get wrong, and no build step.
No framework was tried. Two small functions do that work: `h` makes every element, and every string in it a text node, and `patch`
changes only what differs, so that a page can refresh under the keyboard's focus. Should either have a bug, the page's policy has the browser
refuse any string as markup, and any other host.

Pages poll, and stop while their tab is hidden. A list of runs does not refresh at all, and says how old it is.

## Search passes every run

A booking's id begins with its truck, which the operator does not know. So an index by prefix would not help, and one of substrings would cost
every start. A search walks the list of runs by time of creation, which was there already, and whose rows have the id and the workflow.
Idle, 2.5 million rows take a quarter of a second. It goes in [slices](heavy-reads.md), and answers every half second with how far back it has come.

**It is not free for the bookings.** Every leader searches at once, and with searches back to back the p99 was 0.9 to 2.8 times that without, in seven rounds.
We have not separated the loops' share of that from the CPU that the browser and the search took from a small machine.

**The price grows with what is kept.** A day at peak is 1.4 billion runs, and by arithmetic minutes of searching. *Created* narrows it, and a whole id needs no search.

## Search by status

To learn a run's status means to load it, which may be a read from disk. Each search therefore begins with the shortest list that must have its runs:

| asked for | walks |
|---|---|
| stuck, failing, paused, failed, canceled, terminated | a second list, which has only the runs that are in trouble |
| ready, running | the ready line or the workers' holds, if a glance shows 64 or fewer |
| the rest | all runs, but loads only those that could match |

For the last, something must tell live runs from ended ones. Two designs were built:

| | cost |
|---|---|
| a mark on the run's row in the list (`5ef4917`) | 7% of a replica's CPU, all of it off the loop. The row is on disk by the time that the run ends, and had to be written again. |
| **a count of live runs for each second of creation** (`da3bc63`) | 0.3, 0.5 and 0.7% of three nodes' CPU, at 9,000 bookings a second |

The first figure is from the commit that removed the mark, and the second from profiles of whole nodes, so they do not compare exactly. In those profiles the
[census](monitoring.md#the-census) took 0.3 to 1.1%.

The count is the blunter of the two. One run that still waits keeps its whole second under suspicion, and all the runs of that second are loaded.
With one booking in 5,000 left waiting among 2 million, a page of the old ones took 2.4 to 2.9 s under load, where other searches by status take
under 0.4 s. Shorter cohorts would cut that, for more rows to write. That was not tried.

## What a review found

- **Nothing listed the runs that the alert counts.** It fires for five failures in a row, but the only filter was for one failure, and at peak some runs always have that.
  *Stuck* is now a count and a filter.
- **A signal with a misspelt name left no trace.** The run only said that it was waiting. It now names the signals that it has not read.
- **With two nodes of three gone, the cluster's page said "Data 0 B"**, since it asked only leaders.
- **A queue's oldest job could be missed, and a split doubled the counts of runs in silence.** Both are among [the bugs](../bugs/bugs.md#a-queues-oldest-job-was-missed-among-many-fairness-keys).

After all three nodes were restarted with 2.1 million runs, the census had 18,082 waiting, and a search listed as many.

## Limits

- A list needs every partition. While one has no leader, only whole ids in the others can be found.
- A stream's page finds its consumer groups by walking all groups of the namespace, every 2 s. We have not measured that with many.
- A queue shows how many jobs are leased, but not which, nor by whom. Nor can a job that is waiting be looked up.
- Only Chromium is tested.
