# The wire between processes

Every request and every Raft message crosses this layer, some of them twice. A step may cost 40 µs of CPU in the
worker and 80 µs in the cluster. On the test machine a round trip that is not shared costs 20 to 40 µs,
so the question was how to share round trips without making anyone wait long.

## Our own framing, or connect

Callers echo 100 bytes over one loopback connection, each on a fixed schedule. Both ends are in one process with
`GOMAXPROCS=8`, and CPU is for both together. Nobody pays for protobuf. The machine was busy; these are medians of
two or three runs of 1.5 s. The benchmark is `BenchmarkRivals`: `3715b10` for the first table, `8f35501` for the last form.

| | CPU µs a request | p50 µs | p99 µs |
|---|---|---|---|
| **2,000 callers, 200,000 requests/s** | | | |
| the schedule alone, no network | 4.7 | | |
| a connect unary call each (reached only 12,000/s) | 325 | 169,000 | 187,000 |
| batched frames on a connect stream, net/http's HTTP/2 | 18.8 | 9,600 | 20,300 |
| length-prefixed messages, written as soon as possible | 14.8 | 86 | 337 |
| **200 callers, 20,000 requests/s** | | | |
| the schedule alone | 10.8 | | |
| unary (reached 16,000/s) | 248 | 12,400 | 18,400 |
| stream | 119 | 178 | 653 |
| length-prefixed | 43 | 63 | 197 |
| **1 caller, 500 requests/s** | | | |
| the schedule alone | 96 | | |
| unary | 894 | 472 | 865 |
| stream | 342 | 162 | 375 |
| length-prefixed | 117 | 18 | 158 |

The stream only just kept up with 200,000 a second, and its 10 ms is a queue; I did not find out where. At the
lower rates it costs three to ten times as much, net of the schedule. So the hot path is an HTTP/1.1 upgrade
followed by length-prefixed messages, and connect serves the rest of the API on the same port.

## Being quick is expensive

I expected batches to form by themselves, from whatever arrives during the previous write. They do, but a write
takes so little time that they stay tiny, and the CPU goes to system calls and the scheduler. What was tried:

| sender | 200,000/s: CPU, p50, p99 | 20,000/s | 16 callers flat out |
|---|---|---|---|
| the caller writes inline if it can | 14.8, 75, 338 | 38, 56, 181 | 150,000/s |
| a goroutine writes | 15.9, 84, 372 | 43, 62, 195 | |
| it yields once first | 14.8, 86, 337 | 43, 63, 197 | |
| when busy, `time.Sleep(200µs)` between writes (`b76234c`) | 7.7, 294, 1,493 | 19, 301, 1,595 | 14,000/s |
| **when busy, 200 µs on a timerfd** ([now 600](commit-cycle.md)) | 8.4, 247, 467 | 34, 202, 370 | 65,000/s |

Yielding did nothing, and went. Pausing cut the cost at 200,000 a second from about 10 µs to 3 or 4, net of the
schedule. But an otherwise idle Go process rounds a short sleep up to a millisecond, which shows in the p99, and
made 16 callers that wait for their answers ten times slower. A timerfd wakes the poller on time. It gives back most
of the saving at 20,000 a second, which had come from the accidental longer pause; latency matters more.
`gatherTime` is the constant to turn if CPU ever matters more.

"Busy" means that the last batch held two or more calls, so a lone caller never waits: p50 15 µs. A loop that has
made its own batch uses `SendNow`, which never waits and writes inline. Answering that way saved about 6 µs of
the 50 that a request cost at 20,000 a second.

## Reading

Callers keep slices of what they receive, so bytes cannot be reused. Reading straight into fresh chunks would
let one small value pin a whole chunk. The reader instead has one buffer and copies each batch out at its exact
size: two allocations a batch. The buffer grows only when it is filled, so a peer that only announces 16 MiB costs us nothing.

## Liveness

An idle side sends one byte every 200 ms. The reader does not ask how long ago it last heard something: after our
own pause the answer would be "long ago" for every peer. It counts read deadlines that pass in a row with nothing
on the socket, and gives up after three whole ones if it dialed, 0.6 to 0.8 s, and otherwise after seven
([recovery.md](recovery.md)). A pause of any length counts as one, and so does
a time in which the caller chose not to receive. Any byte starts the count again, so a large message may trickle.

With 2,000 idle connections and pings 250 ms apart, each end held 4.7 KB, its reader's stack included, and used 0.17 ms of CPU a second.
That is a sixth of a core for each thousand, and is the price of noticing a paused peer this soon. A side with little to say [now pings less often](idle-groups.md).
