# A leader spends less on each request

Outside apply, decoding, sockets and the scheduler, leaders took about 12 s of the nodes' 210 in a profile of `sprint.json`, or 8 µs a step.
Much of that was cache misses in Go's maps, and slices that grew anew for each batch.

| change | its share of that profile before |
|---|---|
| A route finds a call by a place in its tag, and reuses the place that was freed last. It had a map. | 1.4 s |
| Turns look a key up only for effects that write keys, and a second time only if the first found it busy. | 1.7 s |
| Parked requests are linked in place, and a poll remembers its lease. A line whose supply is spent is passed without a look-up. | 2.1 s |
| Answers and their lists are reused. | 0.6 s |

They were not timed one by one.

## gRPC and HTTP

A put cost a lone node on two cores 177 and 186 µs over gRPC, with 256 callers on a crowded machine. HTTP/2 starts a goroutine for each request, and its
stack was copied when it was deepest, which took 12%. Growing it at the start gave 156 and 169 µs. HTTP/1 keeps its goroutines, and stayed at 115 to 135.

Over half of what is left is in `net/http`, its system calls and the scheduler, and apply is 5%. So half the cost is out of reach without a server of our own, which was not built.
