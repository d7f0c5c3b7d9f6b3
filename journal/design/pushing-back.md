# Pushing back on clients

A saturated leader holds a push, a start or a signal for 400 ms, and then refuses it. Each client sent all of its thousands again within 250 ms.
That cost both sides, and served them in no order, so some waited far longer than others. A session's replies are kept from
its oldest open command on, so more of those were flushed too.

## The rule

A client halves how many such commands may be under way at a busy leader's refusal, and allows one more for each eight answers. The others wait in order,
without a number. [The protocol](../../docs/protocol.md#retries) has the details. It differs from a prototype for Go in three ways:

- There is a throttle for each queue or workflow, and one for a namespace's signals. One for the partition would make a push to an idle queue wait behind another's backlog.
- A refused command gives up its place, and goes before the new ones. In the prototype it kept its place, so those that were under way at the first refusal went on being resent.
- The least is 4 and not 64, since a hundred clients would otherwise have more under way than a leader takes in 400 ms. That was reasoned, and not measured.

| client | where its backlog waits |
|---|---|
| Go | In its driver, for each partition. |
| TypeScript | Likewise. It used to number every command at once, so a partition kept the replies to a whole burst. Now at most 2,048 for each throttle have numbers. |
| Python | Beyond 1,024 requests, in the client. The node repeats the others, [with no throttle](#python-has-none). |
| gRPC and HTTP | In the node's driver, under the same rule, and within the node's memory for clients. |

A full disk's refusals throttle nothing, since each caller must hear of those.

## Python has none

Python does not know a write's partition. We gave it one throttle for all of them, which any other retry lifted, and had the node pass the refusals on.
That let [one partition shut out the others](../bugs/TR2-one-partition-shut-out-pythons-starts-in-all.md). To give up a place during a pause would mend that for a partition that is down,
but a busy one would still set the pace of all. So the throttle was taken back, and with it the gain in Python's rows below.

## Figures

The machine was shared, and no run lost 0.1% to its host. Each row is one run.

The scaled cold case had 2.6 million sleepers, 5,070 bookings and 3,120 wake-ups a second, and nodes of 864 MB, which were all paused for 8 s at second 15. It ran on 12 cores with
`--nodes 3 --partitions 5 --generator-cores 0 --drain 2m`. Both audits passed. The rates are of seconds 45 to 65.

| | steps a second | nodes' µs a step | p99 to reserve from second 20 to 45, s | refusals | replies flushed |
|---|---|---|---|---|---|
| without | 34,500 | 211 | 28.3 | 286,000 | 2.47 million |
| with | 39,800 | 170 | 14.2 | 84,000 | 1.85 million |

In a flood, 24 processes each pushed 10,000 jobs of 1 kB at once to a lone node on one core, beside one consumer. Each cell is without and with the throttle.

| SDK | until all were consumed, s | the node's CPU, s | refusals |
|---|---|---|---|
| Go | 28.0, 28.8 | 18.1, 19.0 | 201,000, 98,000 |
| TypeScript | 32.1, 32.0 | 21.0, 18.5 | 269,000, 90,000 |
| Python | 38.2, 34.3 | 27.1, 24.0 | 48,000, 38,000 |

With 8 processes of 6,000 jobs of 4 KiB, the times were 7.8 and 9.9 s, 9.2 and 7.6 s, and 11.7 and 10.4 s. **So a flood is refused less, and is not shown to end sooner.**
Nearly all of its jobs were flushed either way. A first burst is refused as before, since the throttle begins wide open.

In simulated time, 2,000 pushes to a leader that takes 100 a second were sent 39,798 times, and are now sent under 6,000 times.
