# After a power cut, and where leads go

**The problem.** A group [waited for its slowest follower](../bugs/a-power-cut-waits-for-the-slowest-follower.md), for 94 s once, and [leads piled up](../bugs/a-stalled-nodes-leads-pile-up.md) on one node.
The least that a group needs is the time for every node to open its log, and for one replica to apply it.

## The wait

A laggard now reads its unapplied log once for tables, and applies it later. [The proof](old-disks.md#a-report-without-applying) has the rule.

| option | why not |
|---|---|
| Stop Raft's clock while a replica is behind and has no leader | It makes the test of rereading pass. But a leader sends before it syncs, so a power cut can leave the laggard the best log, and then only it can be elected. The mutant `laggard-never-stands` shows the wait. |
| Report only how far the log has no table | Each move or rebuild within the lag would bring the wait back. |
| A new field in reports | Callers of earlier releases would not gain. They read a follower's `applied` for nothing else. That gain was [given up later](../bugs/an-old-node-vouches-before-applying.md), so the last run below no longer shows the product. |
| Note the last table's index in the log's files | It would spare the search, but changes a stored format, and old logs would need the search all the same. |
| A lower `BacklogBytes` | It only shortens the wait, and a slow follower would drop out of the majority sooner. |

Three processes took 1.5 million adds on one partition. All were killed, lost their witnesses, and were started again, while signals let the third run for 10 ms in each 100.
Each line is one run on twelve shared cores, with a load of 60 to 90 on the machine. Stolen time was not taken, so these show only the direction. Every sum was right.

| the two sound nodes | the slow one | a leader after, s |
|---|---|---|
| `f3fb8e5f` | `f3fb8e5f` | 10.5 |
| one of each | `f3fb8e5f` | 9.5 |
| new | new | 5.1 |
| `f3fb8e5f` | new | 3.7 |

With six partitions each log was too short to show a gain: the last had a leader after 8.8 s before, and after 7.3 and 5.6 s with the change. In the last run, 4 s passed before the slow node had opened its replicas and any was proven.
The tests hold a follower for good, and show the rest. Nothing ran at full size.

## The pile-up

It is undone, and not avoided: the node that is ready first should serve first. When most partitions have no leader that serves, the balancer's wait for leads becomes 2 s, until all is well and even or five minutes have passed.
A lead then goes to a node whose replicas are all well, and that has two fewer. No replica is tried twice, since one that trails in applying gives the lead back.
In the last run above, leads of 4, 2 and 0 were even 6 s after the last election, by three hand-overs. A controller that takes over after the outage does not know of it, and waits its minute.

| option | why not |
|---|---|
| A short wait for any large pile | Leads would be pulled back to a node that keeps failing. |
| A short wait while nodes are young | It would also act in each rolling restart and each new cluster. |
| Have a node with many leads stand later | Groups would wait for a slower node while a quick one is ready. |
| A prototype: hand a lead over after 3 s if its node has a backlog and another has none | It moved leads in two runs, and was never measured by itself. It needs a new field in statuses. A backlog is also what too few workers or full cores make, and a new leader is cold, so it would move leads when that costs most. Both piles that were seen have their own fixes. |

## Full cores

[Leaders took full cores for slow links](../bugs/full-cores-pass-for-slow-links.md). These runs had three nodes, 100 partitions, 60 workers and 4,000 bookings a second on eight cores. Each is one run, cut off after about a minute,
before its audit and without its stolen time. The second was the more starved, with 15,500 steps in second 30 against 23,300.

| build | replicas that were called ailing | hand-overs |
|---|---|---|
| `93e7d99d` | 44 | 17 |
| A round trip must be over a third of a commit | 1 | 1 |

In the second run the old rule would have blamed the links in about 480 rounds. A commit took three round trips or more in three fifths of them, and three rounds in a row must agree. So the rule makes such a verdict rare, and not impossible.
Two round trips would leave out more, but a commit behind a link that is really slow can take that long.

| option | why not |
|---|---|
| A prototype: a node with full cores and many partitions hands over one lead in 2 s | The verdict stays wrong, so the nodes count as ailing and leads still go round, up to 30 a minute for each. Links that are really slow would take a minute to leave. |
| No verdict on links while cores are full | A busy leader behind a slow link would keep the lead for good. |
| The kernel's round trip of the connection | It does not see a proxy's delay. |

With 30 workers on four crowded cores, nine leads changed with no hand-over logged, once bookings waited over 20 s. We blame Raft's time-outs, which are unchanged.
