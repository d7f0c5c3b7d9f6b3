# Getting over a fault

Elections were quick, but `failover.json` was never healthy: a node's return often cost another second, clients stayed
on a node that was cut off, and a snapshot started again from nothing. `tidewell bench` now prints each fault's gaps and
latencies. **Small** below is three nodes on a virtual machine with 8 EPYC cores, whose host was busy. **Full** is 15
nodes and 16,000 bookings a second on the 32 Xeon cores, with waits of 3 to 10 s, so that about 100,000 were in flight.

## A returning follower stopped the leader

A watchdog that printed the loop's stack caught one turn of 730 ms on the leader, just after a paused node woke. Every
sample was in Raft's `sendAppend`, reading the log from disk, or in encoding what it had read. While Raft probes a
follower, it sends a megabyte for each heartbeat that is answered. Reads make hundreds of heartbeats a second, and they
are answered at once, while the append waits for the follower's disk. So the same megabyte went again and again, and how
often was a race: one other return cost the old code 880 ms, and the rest 22 to 133.

Dropping the repeats would have left the reads on the loop, 8 MiB at a time; we did not build that. Instead Raft's
storage says "no entries" for anything already applied, unless it is in memory and a pace allows it (`catchUp`). Raft
then sends an empty append, which probes just as well. Reads happen beside the loop. The pace is 16 MiB/s plus twice
what is being proposed for each follower that lags, since any fixed rate loses to some load, and it is lifted when commits wait for that follower.
What limits catching up now is applying: 6 to 8 s of absence take 1.6 to 5 s at full size.

A follower whose log is whole may still have seconds of it to apply, and could be elected. It now campaigns last, and
if it wins anyway, it hands over to a peer that is further. We reasoned our way to this and never saw it in a run;
`TestALeaderThatIsFarBehindHandsOver` makes it happen.

## Clients were slower than the election

A new leader served after 0.6 to 1.2 s, but gateways took 1.25 to 1.5 s to give up on the old one. Now the side that
dialed gives up after 0.6 to 0.8 s. The other side has nowhere to go, and waits 1.4 s, so a worker that stalls is not
thrown out. Pings are a quarter more frequent. A shorter election would cost the promise that a hiccup of 300 ms is free.

A client of a node that was cut off waited for its refusals, and then for a second more. We needed three tries:

| the driver | worst time to reserve, leader cut off, small |
|---|---|
| as it was | 3.8 s |
| also moves when calls merely wait for 0.75 s, and resends once the new node works | 2.6 s |
| resends at once what has no deadline: a worker whose every call was stuck had nothing to try the new node with | 2.1 and 2.2 s |
| takes `OVERLOADED` for no sign of life: a leader that cannot commit says it for a second | 1.1 and 1.2 s |

The first two rows had one partition and 3,200 bookings a second, and the others two and 2,000. The patience doubles
while moving does not help, so a slow cluster is not buried in copies. A command with a deadline still waits for the old
node's refusal, which is how it can end as "not applied".

## Before and after

Before is `2c10c37`, and after is `176da4d`, which also has a faster steady state. A fault has its gap and the worst
time to reserve, and a return its gap, in milliseconds. Small ran one partition at 3,200 bookings a second. Every audit passed.

| the leader is | killed | back | paused | back | cut off | back |
|---|---|---|---|---|---|---|
| full, before | 66; 131 | 39 | 1,319; 2,348 | 48 | 1,222; 1,894 | 39 |
| full, after | 104; 161 | 16 | 737; 911 | 16 | 753; 1,041 | 18 |
| small, before, with the watchdog | 107; 142 | 24 | 1,420; 1,953 | 741 | 770; 3,762 | 79 |
| small, before | 112; 176 | 33 | 1,435; 1,744 | 133 | 1,181; 6,500 | 76 |
| small, after | 84; 123 | 10 | 881; 1,190 | 13 | 731; 885 | 20 |
| small, before | 65; 99 | 28 | 1,416; 1,675 | 123 | 970; 3,669 | 22 |
| small, after | 55; 80 | 12 | 1,123; 1,300 | under 10 | 809; 989 | under 10 |

At full size, the third second after a pause or a cut was as quick as those before it. But about one second in four was
unhealthy long after any fault, since the slowest kind of step had a p99 near its limit. In one more full run, a power loss of all five
leaders had a gap of 125 ms, and their return 43. Cutting off or wiping a follower had at most 35. A killed
worker's runs wait for its lease: 2.2 s at worst.

We never saw again the backlog that had twice built up 7 to 9 s after a return, in the old code or the new, so its cause
is unknown. That run shared its machine with builds. A new leader's cold caches needed nothing. In the last two small runs
of the old code, workers on the node that was cut off lost their leases and had their runs replayed; now they move in time.

## A snapshot under load

Small, one partition, a follower wiped. Another client had filled the store with records of 1 kB. One run each; step is
the p99 of the slowest kind until the node had caught up.

| | store | bookings/s | check | transfer | caught up | step |
|---|---|---|---|---|---|---|
| before: one chunk at a time, 100 MiB/s | about 0.9 GB | 2,200 | 1.9 s | 9.1 s | 15.9 s | 46 ms |
| four files, 150 MiB/s | 0.9 GB | 2,200 | 2.0 s | 5.7 s | 10.6 s | 31 ms |
| and chunks written to the socket off the loop | 3.5 GB | 2,500 | 8.6 s | 23 s | 44 s | 47 ms |
| the same | 1.6 GB | 2,500 | 3.7 s | 10 s | 20 s | 29 ms |
| the same at 75 MiB/s | 1.5 GB | 2,500 | 3.8 s | 19 s | 30 s | 19 ms |

We expected the receiver's syncs to hold up the log's, on the one disk. They did not: the leader's writes had a p99 of
2.4 to 4 ms before, and 2.8 to 3.8 ms during the transfer. What rose was garbage. The leader made 80 MB a second before,
850 while it read every row of the checkpoint, and 300 while it sent, with three threads for that and the loop. We kept
the bound at 100 MiB/s, between the two that were measured. At full size, 183 MB were caught up in 3.7 s with a step p99
of 23 ms. Checking the rows on the receiver, which has nothing else to do, is the next thing to try.
