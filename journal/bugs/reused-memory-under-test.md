# Reused memory under test

An independent test tried the last changes before the release: reused buffers for stretches (`39bb428f`, `a9fedcbb`), the collector's cycles (`7c090da9`), a worker's headroom (`195677d5`), the free list (`635da54e`) and the fetches for claims (`a30cbbe0`).
**Nothing was lost, no answer was wrong, and the race detector found nothing in the product.** No node passed its memory where `0e9c1ae0` stayed within it. Both pass it when they [read large values on many partitions](readers-keep-large-values.md).

All runs had three nodes at first, and `--follower-rows always`. They shared six cores with one another and with other work, so no time means anything. Only the booking's last run measured stolen time, which was 0.04%.

## Keys, beside `0e9c1ae0`

Each caller of one Go client owns a key, whose value follows from its name and a counter. It checks the bytes and the counter of linearizable and of stale reads, and all keys are read both ways at the end.
Faults are kills, orderly restarts, pauses of 3 s, and stutters. Each node has 512 MiB. The figures are the highest resident MiB of any node. The first three rows are of `5739878e`, and the rest include `a30cbbe0`.

| load | partitions | new | `0e9c1ae0` |
|---|---|---|---|
| puts of 1 MiB | 96 | 471 | 487 |
| transactions of 3 MB, and then 64 readers | 96 | 657 | 652 |
| about 200 transactions of 2.5 MB | 96 | 486 | 494 |
| the same beside a trickle that keeps the lanes open; starved, so under 75 of them | 96 | 448, 478 | 474, 472 |
| 856 and 704 of them, in turn, until the last put | 96 | 481 | 472 |
| and then six readers | 96 | 726 | 675 |
| five floods in a row: `large-puts`, `records`, `puts`, `reads`, `deaf` | 4 | 486 | 492 |
| values of 300 kB, a rest, and 30,000 callers, under 12 to 15 faults | 12 | 510, 494 | 498, 494 |

**A wrong guess.** A lane may now keep two buffers of 4 MiB, which no budget counts, so 64 lanes should have passed the memory. They did not. Under large writes the new build's resident memory stayed nearer to its limit, and the peak was about the same.

## With the race detector

| run | result |
|---|---|
| the keys' load with TLS, 5,000 callers, values of 600 kB and 12 faults | No race and no wrong answer. The nodes' last lives took only 197 stretches. |
| the recorder's seed 9102, with its workers and clients | No promise was broken in 10 faults and 12,507 requests. |
| its seed 9101 with `--hog`, on `5739878e` | **B18 failed:** the cluster was not whole 96 s after the faults. Single entries took up to 24 s, and followers were still applying them. |
| the same seed on `a30cbbe0`, without the detector | No promise was broken in 15 faults and 24,528 requests. |

The failure is put down to the detector on starved cores, though the build differed too. The only races were the recorder's own, between its scraper and a node's restart.

## The booking, with 100,000 sleepers

All workers pause and are killed, and a leader is killed, paused, split and cut off, with TLS.

- With 512 MB, a twentieth of the caches and reads of 2 ms, it collapsed: entries took up to 31 s, nearly all in reads. A pair with and without `a30cbbe0` both collapsed. All three runs were stopped by hand, and have no audit.
- With 1,024 MB, a fifth of the caches, reads of 0.5 ms and half the rate, the audit passed. An earlier try ended when the test's own shell hung up on the paused workers.

## Not tried

- `42985234` was only read. Its callers take the zero results as "cannot tell", and as no timer.
- A worker's own memory was not measured, and no process ran under a container's limit.
- Claims that wait for the disk are finished in one turn, and `claimRepliesWork` does not count that work.
