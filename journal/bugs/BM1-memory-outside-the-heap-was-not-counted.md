# BM1: memory outside Go's heap was not counted

Found by the benchmark's audit at full size. After a pause with five million asleep, nodes of 1,536 MiB had held 1,895 and 1,852.

**Cause.** `--memory` bounded only what Go's runtime counts. A plain `go build` uses cgo wherever there is a C compiler, and Pebble then takes its blocks from glibc, whose many arenas keep what is freed.
Up to 280 MiB lay outside the heap under load, and 590 while the audit summed the rows. `make build`, the image and the releases have no cgo, and did not pass the limit in our runs.

**Fix.** Every 50 ms, a busy node takes from the runtime's limit whatever else the kernel finds resident, but for the pages of files. The cache of rows then gives way as it does for a backlog.
The heap keeps half of its limit in any case. That is for Linux only.

**Tests.** `TestMemoryOutsideTheHeapIsTakenFromTheLimit` and `TestTheHeapKeepsHalfOfItsLimit`.

**Runs.** They had `cold-pause.json`'s sleepers, memory and rates for 50 s, with a pause of 8 s at second 12. All processes shared twelve cores, so the cluster was behind throughout. The host stole under 0.1%.

    GOMAXPROCS=29 tidewell bench FILE --nodes 3 --partitions 5 --generator-cores 0 --drain 2m

| build | the highest peak, MiB | the most outside the heap under load, and in the audit | thousand steps a second, from second 30 to 50 |
|---|---|---|---|
| before, without cgo | 1,369 | 82, 38 | 45 |
| before, with cgo | **1,859** | 284, 588 | none: the audit failed |
| the limit alone, with cgo, two runs | 1,435, 1,439 | 231, 553 | 47, 37 |
| the limit and eight arenas | 1,428 | 185, 314 | 42 |
| the limit and two arenas, two runs | 1,425, 1,431 | 169, 257 | 40, 42 |
| after, without cgo | 1,376 | 80, 32 | 40 |

Like runs differed by a quarter, since the disk and the other cores were busy, so these show neither a cost nor its absence. With cgo the heap has about 100 MiB less under load.
[A cap on arenas](../alternatives/few-arenas.patch) was not kept: it needs C in the program, and the limit holds without it.
The full-size runs had cgo by mistake, since their build left out `faultynode`, which the benchmark then built itself.

**Wrong guesses.** We first blamed [the changes for catching up](../design/catching-up.md), and then the garbage of the audit's sums, which is 1 GB a second. Without cgo the limit held through both.
