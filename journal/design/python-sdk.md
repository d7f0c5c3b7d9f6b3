# The Python SDK leaves the driver's work to a node

## The problem

The driver exists in Go and in TypeScript, and many bugs had to be fixed in both. A third SDK had to keep every promise without
a third copy.

## The options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| HTTP or gRPC, with an idempotency key on every write | Each write would leave a row for a day. A pop takes no key, so a node's death would cost a job an attempt that nobody had seen. There are no turns, no cursor for each change, and over HTTP/1.1 no pings and a connection for each request. |
| The main link | That is the third copy: slots, sessions for each partition, clocks, spans, finders and turns. |
| [A thin link](../../docs/thin-protocol.md) | Chosen. The client brings a write's id, and the node's own driver sends the command under that. Nothing new is logged or stored. It needs a node of this release. |

A session with one request at a time can serve every partition. Its numbers have gaps in each, but each holds only one reply for
it, so the next command deletes just that. It costs a row for each session and partition, and misses the views' cache of one
session. The route of a push that has none comes from the id, so that all nodes choose the same. A pop over many partitions is
two requests, since the choice of a partition could not be repeated.

Consumers run on a thread with an event loop and a connection of their own, and only their handlers on the user's loop. The
TypeScript SDK paces a shared loop instead, and took a dozen bugs to get that right.

## What went wrong on the way

The conformance suite found the first two, and the third came from thinking about the second.

- Reads were confirmed under ids of the node's own. Behind a proxy that loses each first reply, that never ended.
- A node abandoned a pop when its own time-out came. With answers 2.2 s late, the job was taken and given back for ever.
- A client left a node after 2 s without a success, however often. In a cluster that is slow all over, nothing would have finished.

A transaction of nothing but pushes without routes got a random route on each node, since the driver addresses a transaction before
it looks for the client's id. So a repeat could make its jobs twice. That was found by reading, after every test had passed.
`TestAPushWithoutARouteIsOneJobThroughEveryNode` now fails without the fix.

A run of the tests on protobuf 4.25 showed that no run could be started there, since it takes no enum's name in an assignment.
They now pass on that, and on Python 3.14. CI has only Python 3.11 with protobuf 7.

Once, 12 tasks made 4,278 rounds of an add, a stale read, an append, a push and a swap on one key. The nodes that the client and its
consumers used were killed four times and frozen four times. Each write applied once, each job, record and change came once, and the
slowest round took 4.3 s.

## Speed

`sdk/python/tests/bench.py` and `sdk/typescript/test/bench-client.ts` ran in turn, three times, on a shared machine with under 1%
of stolen time. The client had one core, and a single node with two partitions had another. Small values have 100 bytes, 256 at a
time. Large ones have 100 KB, 16 at a time. Each figure is from a run of about a second, so TypeScript's puts include its warm-up.

| a second | Python | TypeScript |
|---|---|---|
| small puts | 15,900 to 33,900 | 20,200 to 22,900 |
| small appends | 18,900 to 40,800 | 48,100 to 53,500 |
| small pushes | 17,400 to 22,200 | 30,900 to 39,200 |
| small jobs consumed | 7,600 to 12,200 | 4,900 to 7,900 |
| large puts | 480 to 780 | 540 to 950 |
| large appends | 540 to 810 | 750 to 920 |
| large pushes | 900 to 1,500 | 1,060 to 1,630 |
| large jobs consumed | 760 to 1,110 | 790 to 880 |

The worst gap was in small appends. The guess was Python's own time, but the node was the limit: a fifth of its time went on
growing the stack of a new goroutine for each request, and a tenth on small writes to the socket. These are three runs each, on a
node that had just started.

| the node | small appends a second |
|---|---|
| at first | 14,400 to 17,000 |
| with goroutines that are used again | 16,600 to 20,800 |
| and with a yield before each flush | 17,500 to 25,200 |

A gap remains. Python takes 19 to 27 µs for an append where TypeScript takes 16 to 19, and the node does the driver's work besides.

## The other SDKs' bugs

| bugs | in Python |
|---|---|
| F1, F2, I1, EE1, PU4, PY3, Q9, YY2 to YY4 | `test_queues.py` and `test_streams.py` block the loop. Once, 17 threads computed and the loop was blocked for a minute, under leases of 5 and 10 s, and nothing ran twice. |
| F6, K9, G7, I3, L53, Y4, YY1, lead 11 (2 to 4) | `test_values.py` and `test_keys.py` |
| BB5, G8, G13, L75, PU2, T1, T5, OO2, OO3, OO5, P1, G2, W3 | the SDK's other tests |
| F7, F8, I4, G6, G15, K6, L64, W5, PU6, PU10, lead 4 | the conformance suite |
| A2, BB1, EE3, OO1, Q3, Q5, PY1, lead 11 (1) | The rule is followed, and has no test in Python. |
| F4, F5, J5, Q4 | That logic is the node's. |
| PY2 | A transaction takes a turn on only one key, so one that needs several busy keys can starve. |

The rest concern workers.
