# Metrics, readiness and logs

An operator must be able to see why a booking is stuck, and the main job may pay at most 1.5% for it.
Unless it says otherwise, a figure here is from a noisy virtual machine of 8 EPYC cores, with three nodes, one worker and one partition, at the
3,200 bookings a second that a partition carries at peak.

## Nobody counts for Prometheus

Each part keeps plain numbers, in the goroutine that owns them, and a scrape goes and reads them. So `partition`, `replica` and the views know
no Prometheus, take no lock, and run in the simulator as before. Commands, steps and latencies are added once for each entry. The only work for each
answer is a look at its first byte, in the gateway, where the refusals of partitions and of the gateway itself both pass.

Only leaders count work. A follower applies the same commands, and a restarted one applies them again, so a sum over nodes would be three times too high at
best. The price is that an entry which commits just as the lead moves is counted by nobody.

Prometheus's client was already in the binary, through Pebble. It only formats. Half of a scrape's time is its reading of `/proc`.

## The census

"How many runs wait?" cannot be answered by looking: a partition has 400,000 of them among a day's finished ones, and a
[list costs 50 µs a run](heavy-reads.md). So the views keep a row of counts for each workflow. Every step moves a run between two columns.

| | share of a replica's CPU in `BenchmarkPeak`, three profiles on the Xeon |
|---|---|
| write the row at each move | 2.4, 2.5, 2.8% |
| **note the moves, and write their sums once for each entry** | 0.3, 0.8, 1.1% |

The first is a few lines in place of `writeCensus`, and needs no care for a command that is undone. It was only ever a patch for this measurement. We first
compared total times, seven runs each, and learned nothing: 23 to 36 µs a booking for either, and for no census at all. Shares of one profile do not drift like that.

Queues had counts already, but no cheap way to find them all, since every route with a ready job has a row among the queues' own. So a queue gets a census row
too, which only says that it exists. A job that becomes a run in the entry that pushes it sums to nothing, and costs no write.

**A wrong guess:** the first alert was for any run that is failing. At peak, with a gateway that fails 1.5% of calls, some always are, so it would never have
stopped. The census now also counts those that have failed five times in a row, and the alert is for them.

**Users choose the names.** A node gives 200 workflows and 200 queues their own series, and sums the rest under empty labels, so that a dead letter still raises its alert.
Namespaces take turns at the 200. A scrape reads at most 4,096 rows of a partition, in [slices](heavy-reads.md) of 250 µs. That bound is not shared out: a namespace with more hides those that
sort after it, and an alert says so.

## What it costs

`sprint.json`, five runs each, alternately. "Without" is the same commit with the counting cut out.

| | nodes' CPU, µs a step | p99 to reserve, ms |
|---|---|---|
| without | 87, 90, 98, 99, 103 | 10.8, 11.1, 12.0, 13.6, 14.5 |
| with, every node scraped each second | 90, 91, 91, 93, 99 | 11.1, 11.6, 11.6, 11.6, 14.2 |

That shows only that the cost is below the noise. In the nodes' profiles of two more runs it is **1.0%**: 0.74 for the census, 0.22 for the scrapes and 0.03 for the
counters. That leaves out what their garbage costs the collector.

With `peak.json` and up to 419,000 runs in the partition, 1,665 scrapes took 1.6 ms at p50 and 4.5 at p99. Their turns on the loop took under 10 µs at p50, 0.2 ms at p99, and 1.9 ms
at worst.

An idle node has 36.4 to 38.6 MiB before and 36.8 to 39.1 after (three of each, on the Xeon). Scraped each second it has 43, and uses 0.45% of a core more.

## Ready

Kubernetes uses one probe for two things: whether a rolling restart may go on, and whether a node gets traffic. We chose by argument.

- *Ready once it listens* lets a restart take the second replica of a partition while the first is still catching up.
- *Ready while all its replicas have leaders* takes the last node of a partition that has lost its majority out of service, though it is a gateway to all the others.
- **Ready once it has caught up, and from then on.** So it does not protect a restart that begins while the cluster is already short of a replica. `keelson cluster wait` does.

gRPC's health check has only the second use, so it is taken back while *none* of a node's replicas knows a leader. One partition's loss does not do that, unless it is the node's only one.

A follower cannot tell by itself that it has caught up, since a heartbeat names no commit beyond what that follower holds. So the node asks its leaders, by the rule
that `keelson cluster wait` uses. It asks only when it is probed, so a thousand nodes that nobody probes pay nothing. The first version gave up with the probe, after 0.8 s. Two rounds of
TLS handshakes with distant leaders could take longer than that every time, so the looking now outlasts the probe.

A node without a cluster is not ready. That rules out starting the first nodes one by one, but a node that comes back with an empty disk looks just the same, and must hold up a restart.

## Logs

Strangers can cause warnings, and a replica on a full disk fails once a second. One handler bounds them all, by the place in the code that a line comes from. Those are few, which messages
with an address in them are not. It took the place of a limit that only failed handshakes had. Lines below a warning are never dropped, since they are the record of what the cluster did.
