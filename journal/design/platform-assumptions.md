# Where the code disagreed with its libraries and platforms

A reading of `3eb67e4f` against the documents of what it relies on found 14 mismatches. These are the verdicts. All runs were on a shared
machine, on three cores that were also compiling, so their latencies say little.

| | the mismatch | verdict |
|---|---|---|
| 1 | Each store could open 1,000 files. | Fixed: [open files](#open-files). |
| 2 | A Kubernetes rollout stopped a pod while another was down. | Fixed: [rollouts](#rollouts). |
| 3 | Three alerts were silent under the labels of a PodMonitor. | Fixed. Any job with `keelson` in its name counts, and rules also group by `exported_namespace`. Renaming our label would have broken users' queries. `promtool` checks it. A job that is shared with other programs, such as `kubernetes-pods`, still gets no `KeelsonNodeDown`, nor does a pod that has no address and so is no target. |
| 4 | Pods had no zones. | Fixed, by a hard spread and the zone's label. A soft spread could tie two volumes to one zone for good, without a word. The label reached the pods on 1.34 with its feature gate on. No scheduler was run. |
| 5 | Compose left the cluster down after a reboot. | Fixed with `unless-stopped`. A removed node is now restarted until it is stopped. Not run. |
| 6 | The dialect of cron. | See PU8. |
| 7 | Budgets ignored the container's limit. | Fixed: [memory](#memory). The ballast stays, and still shows in Go's heap metrics. |
| 8 | Direct I/O can be refused at the write. | Fixed: the file then goes back to the page cache. `statx` would not cover kernels and file systems that do not report the alignment. On XFS with 16 KiB sectors the old build could not found, and the new passed the audit of 500 puts. |
| 9 | Zeroed segments save nothing under copy-on-write. | Improved for Btrfs, by `FS_NOCOW_FL` on new segments. Over a whole `keelson bench kv` of 500 lone puts, a loop device was written 230, 262 and 256 kB a put before, and 170, 171 and 170 kB after, in turns. XFS with 16 KiB sectors took 52 kB. We expected Btrfs to come near that, and did not find where the rest goes. ZFS has no such flag. |
| 10 | Clients could reach pods that were not ready. | Fixed, by a second Service. |
| 11 | gRPC health had no `Watch`, and knew every service. | Fixed. All watches share one goroutine, since strangers may open them. |
| 12 | Setting `GOMAXPROCS` ended the tracking of the CPU quota. | Fixed. An idle node hands that back to the runtime, and a busy one counts again every 30 s. No pod was resized. |
| 13 | `keelsontest` did not build for Windows. | Fixed in the witness, and in the boot clock, which the first error had hidden. Compiling for Windows took 90 s of CPU from a cold cache, so the test checks types from source, in 4 s. Nothing was run on Windows. |
| 14 | Traces lacked `error.type` and baggage. | Not part of this entry. |

The Prometheus client is now 1.25, and procfs 0.23.

## Open files

The first plan was only to share Pebble's file cache. By its source, that is no bound here: an evicted file stays open while an iterator
uses it, and each table keeps two iterators until the next flush. Charging each iterator its worst case would have slowed nodes that
are nowhere near their limit. So `store.FileCache` counts the files that are really open, and past a mark a read closes its iterator.

One node had 96 partitions, 60 bookings a second and a limit of 8,000 descriptors. Each build ran once.

| open descriptors after | 30 s | 60 s | 100 s | 170 s | outcome |
|---|---|---|---|---|---|
| before | 2,547 | 5,144 | 7,904 | 7,746 | Replicas were closed 40 times, and the run was stopped. |
| after | 2,216 | 2,893 | 2,902 | 2,887 | The audit passed. Its reads took the count to 3,681. |

The cost of reads past the mark was not measured. The test is `TestStoresShareABoundOnOpenFiles`. With the shared cache alone, it finds 267 files open against a bound of 60.

## Rollouts

| option | verdict |
|---|---|
| Keep the witness in a `hostPath` | It shortens the outage, but two of three nodes are still down meanwhile. Pod security's baseline forbids it too. |
| `OrderedReady` | It waits for all pods, but then the first is never ready without the second, after a founding or a total outage. |
| `OnDelete`, and evictions | Chosen. Evictions obey the disruption budget. The price is one more command. |

A real API server and controller manager of 1.34 ran both files, with a script for the kubelets and with `kubectl exec` stubbed. With
pod 0 held unready, the old file went down to one ready pod. The new one never had under two: it replaced pod 0, was refused nine times, and
finished once pod 0 was back. `cluster wait` with a node's certificate was run by itself.

## Memory

Each budget is stated for 4 GiB, and scaled. Scaling by a large machine's memory was rejected, since several nodes may share one. The runtime's soft limit is
nine tenths of the figure, corrected for the ballast and for the huge pages that are touched ahead of the heap.

This is the peak resident memory of one node with four partitions, in MiB, under 300 flooding clients for 15 s. Each ran once.

| flood | no figure | `--memory 1GiB` | `--memory 512MiB` |
|---|---|---|---|
| `spread-puts` | 993 | 487 | 461 |
| `records-http` | 705 | 484 | 464 |
| `deaf` | 772 | 566 | 456 |

No real cgroup limit was tried. The bounds for each partition do not scale, so a small node with many partitions can still pass its figure.
