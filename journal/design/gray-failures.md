# Gray failures

## The problem

We ran the faults of `gray.json` for 10 s each, at 400 bookings a second on 9 nodes with 3 partitions, on a VM with 8 cores. A leader's slow disk no longer cost much, since it
[commits without it](any-majority.md), and [direct links](direct-links.md) went round a gateway that was cut off. Three faults lasted as long as they were in force:

| fault | before | now |
|---|---|---|
| two leaders cannot reach each other | slowest step p99 12.7 s | 0.69 s |
| a leader reaches only its followers | a gap of 12.9 s | 1.1 s |
| a leader's links take 50 ms longer | p99 to reserve 260 ms, for all 10 s | back to the undisturbed level after 3 s |

Each column is one run. During the second the host took about 30% of the VM's time, and the undisturbed p99 was about 60 ms and not 20.
In a later and somewhat quieter run, the three were healthy again after 2, 3 and 7 s, with 4, 5 and 5 unhealthy seconds of 10. Seconds without any fault were unhealthy too, so the VM cannot
show whether `gray.json`'s limits are met. No gap in it reached a second. With a worker's node losing 5% of its packets, the p99 to reserve was 30 ms, and 26 just afterwards.

## Calls go through a third node

**A detour is a tunnel of bytes.** The third node dials the target and copies both ways. The two ends do their own TLS handshake and greeting through it, so tokens, revocation,
pings, "resent" and the relay's order needed no new code: to a route, a change of way is one more broken link. The third node always dials directly, so there can be no loop, and it holds
one small buffer for each direction. Statuses and the controller's hand-overs take the same way, so the controller does not replace a node that only it cannot reach.

The other design was to have a follower's gateway forward the calls. We did not build it. It needs a hop count, a second route's worth of memory, and rules for grants and
withdrawals that have passed two gateways; and it would not have carried statuses.

**The way is chosen for each node, and not for each link** (`node/detour`). A dial that takes 100 ms has the node pinged. If that fails, it is pinged through a few neighbors of either end, and then directly
once more, in case it had only been paused. A search that finds nothing backs off, since most such nodes are dead. A detour ends after eight direct pings in a row have worked.

Raft's own messages take no detour. It does well without one link, and a leader that has lost its followers should lose the lead.

## The lead moves

**A replica's own timings only raise a suspicion** (`node/fitness`). Commits also get slow under load, and then a hand-over would only add to the trouble. So the replicas measure beside their loops:
the shortest of five pings to a majority, the syncs of their logs, and how many detours their nodes have. [The thresholds](../../docs/monitoring.md#keelsonnodeailing) each ask for a figure that is bad in itself, and several times
worse than another replica's. Pings inside Raft would have been free, but they wait for the leader's loop, which is the busiest of the three.

We had taken the shortest of five pings to be proof against load. But on an overloaded VM, `make verify` once handed over a lead for a round trip of 54 ms, with no fault that slows a link. We blame
the lack of CPU, and a ping now leaves out the time in which its process could not run a timer.

Five things keep it from flapping. Three rounds in a row must agree. A disk's best recent sample is compared with the other's worst. A successor must not be much worse in another respect. A replica that has
handed over is not chosen for 30 s. And the controller counts its node as ailing, and so gives it no lead until it has been well for the balancer's whole wait.

Links count as slow only if they are slower than that replica's own commits once were. Otherwise the farthest of three regions would be sick for ever.

## Left out

- A replica that is first elected while its links are already slow has no better time to compare with, and keeps the lead.
- A client does not leave a lossy link.
- A detour has one stop. Two leaders that each reach only their own followers cannot reach each other, until one has handed over.
- None of this is in the simulator, which has no gateways or sockets. It was not run on separate machines.
